# Bug 812: after a finished move, the planner asked for wiped directories

**Found by** an independent test of the recovery tools.

**Symptom.** `can-stop --wipe` had released the old hosts, and their revocation was not in force. With all three current replicas, `recover plan --lost matchers` asked for the old hosts' directories.

**Cause.** `checkLogsEndAt` took a handover only from the old host's own directory, and ignored the new hosts' takeover.

**Fix.** An added host writes `taken-over` when it stops joining, unless a ledger node answered as 0.4.0 or a recovery ended the joining. The earlier placements have then settled nothing beyond its log, so the planner omits them.

**Rejected.** Taking the absence of `joining` as the proof. Release 0.4.0 writes no such file, and its old hosts can settle batches that stalled new hosts lack.

**Cost.** One empty file per move and added host.

**Limits.** After a move under 0.4.0, the planner still needs the old hosts' directories or their revocation.
The file has the limits of the takeover itself: a gateway or matcher of 0.4.0 ignores fences, and a host may take over on the word of one that passed the effective batch under 0.4.0.

**Tests.** `TestPlanNeedsNoOldHostAfterATakeoverWithFences` and `TestOnlyATakeoverWithFencesIsRecorded`.

At first the file followed the takeover, so a crash or a failed write could omit it. It now precedes the removal of `joining`, and both are repeated after an error. `TestTakeoverEndsOnlyOnceItIsRecorded` shows it.

## Why no fix was possible in 0.5.0

After a move under 0.4.0, the new hosts' directories are the same whether the old hosts have stopped or have settled later batches, so only the old hosts' directories or their revocation can rule those out.
The refusal changes nothing, and `--lost everything` restores every batch that the same sources hold, without the assurance.

## Certified voters

**Fix.** Each result now [names its voters](ledger-voters.md), so the planner calls `HasReadQuorum` with those of its last batch. `listPossibleSettlers`, `findTakeovers`, `isReplicaEndingAt` and the files that they read are gone.
From the first batch after the upgrade, a move needs no old directory, whichever release made it.

**Limit.** The argument above still holds for a last batch that an earlier release settled. The planner then asks the same function about every earlier configuration, and says that the old planner can read the takeover.
Counting the new hosts alone, as the implied voters would, could print that no batch is missing while the old hosts had settled more.

**Kept.** A log that ends more than `max_unsettled_batches` before the last batch is no witness. A replica that crashed that early would be a true one, but so looks a backup, and the refusal costs only `--lost everything`.

**Tests.** `TestPlanNeedsAMajorityOfBothConfigurationsOfItsLastBatch`, `TestBatchOfAnEarlierReleaseNeedsThePreviousHostsToo` and, on processes, `TestRecoveryAfterAMoveNeedsNoPreviousHost`. They replace the tests of the takeover's files.
