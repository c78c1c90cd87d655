# Bug 1101: `can-stop --wipe` released a restored copy of batches that counted as lost

- **Found by** an independent attempt to break the fix of [bug 961](bug-961-lost-batch-blocks-ledger-key.md), which caused it.
- **Symptom.** Every replica had recorded batches 1 to 1,800 as lost. One was restored from a backup that had them. Its wipe was approved at once, and a confirmed transfer was gone.
- **Cause.** The record was never revoked, and `held_batch` passed it.
- **First attempt.** Logs reported what they had, and a reported copy overrode the record. That passed the reproduction, but was undone with the rest after [bug 1140](bug-1140-previous-processes-declare-batches-lost.md).
- **Fix.** No batch counts as lost, so bug 961 is open again.
- **Test.** None of its own. `TestBackfillPassesBatchesThatNoSiblingSupplies` requires that `held_batch` stays before a gap.
