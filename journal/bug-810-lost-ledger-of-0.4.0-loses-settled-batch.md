# Bug 810: the planner refused three or four matchers of 0.4.0, and its advice voided a transfer

**Found by** an independent test of the recovery tools; the fix of [bug 770](bug-770-plan-omitted-last-settled-batch.md) caused it. Nodes of 0.4.0 were killed just after a transfer had settled, and the ledger nodes and three matchers lost their disks.
`--lost ledger` refused the other four and advised `--lost everything`, which voided the transfer. Release 0.4.0 kept it, with `trust_vote_log` on a fifth matcher.

**Cause.** Directories of 0.4.0 hold the finalize vote for the last batch, but no finalization. The planner then required five vote logs, although three suffice: they include a finalize vote for every finalized block,
and a quorum of them and at most two matchers without a log includes that voter.

**Fix.** `--lost ledger` needs three current and complete vote logs, with any votes. Unless three lack a later finalize vote, the report still says that the next batch may have settled, and gives no assurance.
With fewer than five logs, it names `trust_vote_log` and the number of matchers that may set it. The plan skips no batch, so any other recovery remains possible afterwards.

**Cost.** A matcher with `trust_vote_log` is one of the two tolerated faults until a new batch is cut. Fewer than three logs are still refused, because three such matchers could finalize another block.

**Test.** `TestFinalizeVotesWithoutAFinalizationLeaveTheBatchPending` in `internal/operator/recover` replaces `TestFinalizeVotesWithoutAFinalizationNeedAQuorumOfLogs`, which asserted the refusal.
On real processes, with directories of 0.4.0, the transfer was kept in 3 of 3 runs with four directories and 3 of 3 with three. Each plan ended one batch before it.

## Why no fix is possible

With two vote logs, both may belong to the two matchers outside the quorum of the last settled batch. That batch then exists on no surviving disk, and nothing shows whether it has settled.
The refusal changes nothing, and `--lost everything` restores every batch that the same sources hold. `TestTwoMatchersDoNotShowTheLastSettledBatch` shows that case.
