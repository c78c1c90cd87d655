# Bug 1142: a replaced ledger process let restored matchers of 0.4.0 fork

- **Found by** an independent attempt to break the fix of bug 1003, which caused it.
- **Symptom.** With upgraded ledger nodes, matchers of 0.4.0 were restored from just after a ledger key's effective batch. The previous process and a lagging replica answered first, and batch 55 got a second result although batch 92 had settled.
- **Cause.** The previous process answers with a flag that makes a matcher await its successor. The transport removed the flag for a peer of 0.4.0.
- **Fix.** The transport drops that answer instead.
- **Cost.** Bug 1003's halt remains while three matchers run 0.4.0.
- **Tests.** `TestExtensionIsOmittedForAPeerOfVersion3` and `TestPreviousProcessWithTheEffectiveBatchEndsTheSurveyAfterItsSuccessor` each fail without their part.
