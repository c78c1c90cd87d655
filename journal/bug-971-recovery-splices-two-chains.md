# Bug 971: a recovery spliced two chains

**Found by** an independent test of the recovery tools. It is a remainder of bug 922.

**Symptom.** A second chain ran past the archive's end, and `--lost everything` followed. `plan` and `install` succeeded. With pruning, a balance lacked an archived transfer. Without, every ledger node exited at each snapshot.

**Cause.** The second chain's ledger nodes appended their segments to the first chain's. The planner started from the newest snapshot without checking that the archived results lead to it.

**Fix.**

- A ledger node uploads no segment whose first result does not follow the store's previous segment.
- `plan`, and `install` on an empty log, check the hash chain at each boundary of segments in each store, and compare the base snapshot with the archived result of its batch. The error names the batch and the remedy.

**Cost.** One more header read per uploaded segment. `plan` and such an `install` read two headers per segment and store, so they grow with the network's age.

**Limits.** The check reads the first shard that has each batch, and cannot see across a segment that every shard has lost; `TestChainCheckFindsASecondChainAfterALostSegment` is expected to fail. The operator removes the second chain's objects, by their modification times.

**Tests.** `TestSecondChainExtendsNoArchivedResults` and `TestRecoveryRefusesAnArchiveOfTwoChains`. The tester's script counts any refusal as a failure, so an adapted copy follows the error's advice and plans again. It passes with and without pruning, and with a short second chain.

## Across a lost segment

**Found by** an independent audit of 0.6.0.

**Fix.** If the planner recomputes a lost segment, `checkRecomputedChain` compares both of its ends with their neighbours. Otherwise nothing links the two sides, and the planner refuses until the operator [names the range](bug-1044-plan-ignores-a-later-snapshot.md).
`CheckChain` alone still cannot see it, and no check can once the range is accepted.

**Cost.** Two header reads per recomputed segment.

**Test.** `TestPlanJoinsNoSecondChainAfterLostBatches`.
