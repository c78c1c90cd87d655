# Bug 126: one matcher may hold the only copy of an archive object

**Found by** a review of the journal.

## A full spool dropped inputs that no store had

**Cause.** At `max_spool_mib` or on a full disk, the spool dropped its oldest object, whatever it was. During an outage of every store all matchers drop the same segments, and those batches can never be recomputed.

**Fix.** A segment that no store has is never dropped for space. It stays in the spool above the limit, or in the logs if the disk is full. Objects that some store has, and snapshots, are dropped as before.

**Rejected.** Leaving it in the logs from the limit on: they are uncompressed and indexed in memory, so the disk fills sooner.

**Cost.** An outage of every store that fills the disks of three matchers now stops trading, until a store works or they get more space. The ledger nodes' disks already grew without limit in such an outage.

**Test.** `TestFullSpoolKeepsInputsThatNoStoreHas`, `TestFullDiskLeavesInputsThatNoStoreHasInTheLogs` and `TestFullSpoolLosesNoInputs`. The last replaces a test that required the loss; `TestLostSpooledInputsAreRecordedAsAGap` keeps its checks of the gap record.

## Open: a snapshot with one writer

A matcher that skipped a snapshot, or restarts, may be the only one to archive its newest. `can-stop --wipe` protects its spool (bug 609), but not against a failed disk.

Two designs were considered, and neither was built. Archiving only the snapshots of the stride leaves none if those are always skipped, and no starting point for an archive that is switched on later.
Letting the others repair a snapshot that they find in a store fails for a restarted matcher's, which they may have pruned.

**Test.** Expected to fail: `TestSeveralMatchersArchiveAReplacementSnapshot` and `TestArchivedSnapshotOutlastsTheDiskOfOneMatcher`.

## Attempt that failed

A matcher uploaded a snapshot off the stride only to a store that had no earlier one of that stride. That removed most objects with one writer, but a snapshot could then reach only one of two stores,
and the simulator's random seeds with an archive began to report such a sole copy as unusable once it was damaged. It also left the bug open after a store's outage, so it was undone.
