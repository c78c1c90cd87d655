# Bug 1101: `can-stop --wipe` released a restored copy of batches that counted as lost

- **Found by** an independent attempt to break the fix of [bug 961](bug-961-lost-batch-blocks-ledger-key.md), which caused it.
- **Symptom.** Every replica had recorded batches 1 to 1,800 as lost. One was restored from a backup that had them. Its wipe was approved at once, and a confirmed transfer was gone.
- **Cause.** The record was never revoked, and `held_batch` passed it.
- **First attempt.** Logs reported what they had, and a reported copy overrode the record. That passed this reproduction and one run of that of [bug 1140](bug-1140-previous-processes-declare-batches-lost.md). It still missed a backup whose key was retired, and no independent test had tried it, so it was undone with the rest.
- **Fix.** No batch counts as lost, so bug 961 is open again.
- **Test.** None of its own. `TestBackfillPassesBatchesThatNoSiblingSupplies` requires that `held_batch` stays before a gap.

## With inventories

[Inventories](ledger-inventories.md) fixed bug 961 without a record of lost batches. `TestRestoredLastCopyIsNotReleasedUntilTheVotersHaveIt` starts a retired key's backup that has a batch which every voter lacks.
The process stays until the voters have copied it.
