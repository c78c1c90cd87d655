# Bug 1044: a plan ignores a snapshot beyond the archived results

**Found by** an independent test of the recovery tools. The archive was switched on in a running network, and the ledger's disks were lost while the old results were still being uploaded.
`--lost everything` restored batch 40 or 120 of about 1,800, although the stores had a current certified snapshot. The plan printed `MISSING`.

**Cause.** `collectResults` starts at the newest snapshot within the archived results, and ends at the first batch that no source has.

**Test.** `TestPlanStartsFromASnapshotBeyondTheArchivedResults` is expected to fail.

## Attempt that failed

A prototype continued from the newest archived snapshot wherever the results ended, and started empty ledger nodes there. In a simulated cluster it restored the later batches, and the network resumed. It had two faults:

- No hash chain links such a snapshot to the earlier batches. With a first chain up to batch 60, and the snapshots of a second chain ([bug 922](../README.md#known-issues)) from batch 80, the plan restored batch 100 of the second chain without an error. That drops every batch of the first chain. The present planner restores batch 60.
- Segments are uploaded in order, so the archived results still ended at batch 40 when the network had run 130 batches past the recovery.

A fix needs evidence that the snapshot belongs to the same chain, an archive that can pass a gap, and an installation for stale survivors and for networks that had rules 1. The bug is open.
