# Bug 982: after a recovery, new ledger keys were ready without the history

**Found by** an independent attempt to break the fix of [bug 920](bug-920-ready-new-keys-lack-history.md).

**Symptom.** Three ledger keys were scheduled, without an archive. The matchers were lost, and the recovery skipped the effective batches.
The new processes were ready at once, and deleting the previous ones' data lost about 1,500 settled batches.

**Cause.** The fix of bug 920 exempted every key that precedes a recovery. But `--lost matchers` copies no history.

**Fix.** The exemption covers only gaps that end among the archived batches. Those are in the stores, or in a segment that the recovery has given up.

**Cost.** Such a process is unready during its backfill. By reading, one with a lost segment is also unready until it has read every store's progress.

**Test.** `TestRecoveryDoesNotMakeAReplacementKeyReadyWithoutItsHistory`.

[Bug 985](bug-985-archived-gap-makes-new-keys-ready.md) removed that exemption.
