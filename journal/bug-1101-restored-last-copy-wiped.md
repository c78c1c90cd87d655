# Bug 1101: `can-stop --wipe` released the restored last copy of lost batches

**Found by** an independent test of the latest fixes. The fix of [bug 961](bug-961-lost-batch-blocks-ledger-key.md) caused it.

**Symptom.** Every replica had recorded batches 1 to 1800 as lost. A backup with them was restored, and `can-stop --wipe` approved its wipe at once. Afterwards no replica had them.

**Cause.** Nothing revoked a record of a loss, and `held_batch` passes lost batches. Handovers and the retirement of keys derive from it too, and a stale record spread to siblings.

**Fix.** Each log reports the batches that it has, beside its gaps, in the handover's answer and as `logs` in the status.

- A node with a lost gap keeps asking its siblings. It records a reported copy durably and passes that record on. The record overrides every record of the loss, until the batches are fetched or every host lacks them again.
  A successor's adopted record does not count towards that, because its previous process may be the restored one.
- Revoking takes a round trip, so a handover and `can-stop --wipe` also compare the departing node's batches with the others' lost gaps, in `HasUnreplicatedCopy`.

**Cost.** One small request per sibling and batch interval while a gap is lost. While siblings report a `lost_count`, `can-stop --wipe` refuses a node that is down or runs 0.4.0.
If the restored directory is destroyed before the backfill ends and a key has been replaced since those batches, the wait of bug 961 returns.

**Limit.** The nodes know nothing of a backup that has never connected. One whose key is already retired cannot connect, and its successor stays ready.

**Tests.** `TestRestoredCopyOverridesEveryRecordOfItsLoss`, `TestRestoredHostKeepsAShardUntilItsLastCopyIsFetched` and `TestWipeKeepsTheLastCopyOfALostBatch`.
The handover, the stale record and the values from which retirement derives were tested in process only.
