# Bug 985: after a recovery, new ledger keys were ready without their archived history

**Found by** an independent attempt to break the fix of [bug 982](bug-982-recovery-makes-new-keys-ready-without-history.md).

**Symptom.** With an archive and no pruning, three pending ledger keys and `--lost matchers`, the new processes were ready with about 1,500 batches missing. Once the previous data was deleted, statements failed, although the store had the batches.

**Cause.** That fix still exempted every gap among the archived batches. A node that does not prune never reads the archive.

**Fix.** No gap is exempt.

**Cost.** After a recovery that gave up a segment, a node whose key was replaced after that segment is never ready, although it settles. That widens bug 961.

**Test.** `TestRecoveryDoesNotMakeAReplacementKeyReadyWithoutItsHistory/with_an_archive` fails without the fix.
