# Bug 1003: a restart at a ledger key's replacement halted four ledger nodes

**Found by** an independent test of the core. The fix of [bug 792](bug-792-new-ledger-key-with-dead-sibling.md) caused it.

**Symptom.** One replica was dead. Every node stopped around another's effective batch, two siblings a second earlier than the rest. After the start, no matcher ended its survey.

**Cause.** The previous process had passed the effective batch, so it did not answer. The new one could not reach that batch, because the siblings lacked batches of another shard, which matchers serve only after the survey.

**Fix.** The previous process answers, with the flag that it already sent to siblings. The matcher then treats it like one that [stopped before the effective batch](bug-850-replaced-process-as-a-witness.md):
it counts only once the successor has answered too. It never completes a survey without a majority, as the last node to answer.
The fix of [bug 1001](bug-1001-staggered-ledger-keys-halt.md) covers siblings that stopped just after the effective batch, and the probe that made the previous process exit.

**Limit.** A matcher of 0.4.0 cannot read the flag, so it [gets no answer](bug-1142-replaced-process-forks-old-matchers.md) from the previous process, and can still halt. A successor that started empty needs the manual step of [bug 980](bug-980-empty-successor-halts-survey.md).

**Tests.** `TestPreviousProcessWithTheEffectiveBatchEndsTheSurveyAfterItsSuccessor` and `TestReplacedProcessDoesNotEndTheSurveyWithEmptySiblings`.
The reproduction on real processes passes, with the siblings stopped before and after the effective batch.
