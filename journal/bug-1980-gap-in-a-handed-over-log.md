# Bug 1980: a gap in a handed-over log is an audit finding

## Cause

A node may hand over every shard of a placement before it has backfilled that placement's log. The voters hold every batch that it has, so nothing is lost, but the gap stays. `kiwara audit` made every gap a finding, and exited with 1 for complete, ready nodes.

## Fix

`history.ScanEntries` returns a `GapError`. The audit lists it as `not checked` if the directory has the file `handed-over` and the amendments take every shard of the log from the node. The file alone does not suffice, because creating it would then hide deleted batches.
The audit is the only caller of `ScanEntries` outside tests. `TestGapInAHandedOverLogIsNoFinding` covers both conditions.
