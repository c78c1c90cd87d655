# Bug 792: a new ledger process with a dead sibling blocks a restart

**Open. Found by** an independent test of key replacements. The fix of [bug 760](bug-760-survey-signatures-fork.md) caused it.

**Symptom.** One replica was dead, another got a new key, and every node restarted before the new process had stored a batch. Both live replicas were ready, but no matcher signed. Another restart of the new process ended the halt.

**Cause.** The new process starts empty, so it is a witness only once f + 1 matchers or both siblings confirm it. Surveying matchers confirm nothing, and the previous process is refused.

**Why it is not fixed.** The previous process and the dead sibling may have settled batches that the live sibling lacks, so counting the new process would bring bug 760 back. A fix must obtain the previous process's last certificate. None was attempted.

**Test.** `TestNewLedgerProcessWithADeadSiblingEndsTheSurvey` is expected to fail.
