# Bug 1204: the batches of an installation stayed unindexed

**Found by** an independent test of the recovery tools, as the cause of [bug 1071](bug-1071-streams-lag-after-a-recovery.md).

**Symptom.** After an outage of four hours, a running bridge's first transfer took 10.6 s.

**Cause.** `install` appends batches without indexing them. A node indexed its backlog at 8 batches per interval, a pace meant for the one or two blocks that a restart leaves, and indexes no new batch before that backlog.
A scan reads every unindexed batch, 512 per page, so each resumed stream read each placeholder. The same held for a real history that `install` had copied from the archive.

**Fix.** Two changes, each for its own case:

- A page that starts in a skipped range covers that range without any read. That also serves market streams, which use no index, and pruned ranges.
- A backlog above two blocks is indexed step after step, without the pause. Each step is still one short task of the file queue.

**Rejected.** Indexing in `install`. It would miss a node that catches up on a long range while its restart's backlog is pending, and directories that an earlier release has installed.

**Tests.** `TestScanPassesSkippedBatchesInOnePage` and `TestInstalledBatchesAreIndexedWithoutAPause` each fail without their change.
