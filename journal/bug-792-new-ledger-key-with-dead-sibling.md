# Bug 792: a new ledger process with a dead sibling blocks a restart

**Found by** an independent test of key replacements. The fix of [bug 760](bug-760-survey-signatures-fork.md) caused it.

**Symptom.** One replica was dead, another got a new key, and every node restarted before the new process had stored a batch. Both live replicas were ready, but no matcher signed. Another restart of the new process ended the halt.

**Cause.** The new process starts empty, so it is a witness only once f + 1 matchers or both siblings confirm it. Surveying matchers confirm nothing, and the previous process is refused.

**Fix.** The previous process and the dead sibling could have settled batches that the live sibling lacks, so the new process could not simply count. Now a key announces no batch after the effective one of its replacement.
A new process that holds that batch, and whose own [key is unused](bug-793-late-majority-of-new-hosts.md), therefore knows all that its node has helped to settle. From that batch the previous process is no witness.

**Wrong guess.** That a fix must obtain the previous process's last certificate. That process may have exited.

**Twins,** found by the [model test](witness-model.md).

- If the replaced node was the only added host of a move, the fact of its takeover vanished with its disk, and a restart waited for a removed host. The other hosts now store it (`TestTakeoverOutlastsTheKeyOfTheOnlyAddedHost`).
- A process with a pending key confirmed a rebuilt sibling, in place of the process in force, and the survey missed settled batches (`TestProcessWithAPendingKeyDoesNotConfirmARebuiltNode`).

**Cost.** With a dead sibling, settlement pauses from the effective batch until the new process is ready. It used to start a few batches later.

**Limit.** A previous process of 0.4.0 announces later batches until its peers refuse it.

**Test.** `TestNewLedgerProcessWithADeadSiblingEndsTheSurvey`. The reproduction passes in its three variants, once each.
