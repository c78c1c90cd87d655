# Bug 1102: a restart at the effective batch of two ledger keys halted three ledger nodes

**Found by** an independent test of the latest fixes, on a build from before the fix of [bug 1003](bug-1003-uneven-restart-at-ledger-key-halts.md).

**Symptom.** One replica was dead, and the keys of the other two changed in consecutive batches. Every node restarted once the first effective batch had settled. No matcher ended its survey.

**Cause**, by reading, is that of bug 1003: the previous process had the effective batch and did not answer, and its successor could not reach that batch.

**Fix.** None of its own. The reproduction on real processes halts on the earlier build, and has resumed in four of four runs since. The commits between the two builds were not bisected.

**Test.** That of bug 1003, `TestPreviousProcessWithTheEffectiveBatchEndsTheSurveyAfterItsSuccessor`.
