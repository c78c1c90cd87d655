# Bug 663: the hosts of a pending move blocked `--lost matchers`

**Found by** an independent test of the recovery fixes. With a move scheduled a day ahead, the planner demanded the directories of hosts that had never run.

**Cause.** It counted the hosts of every placement as possible holders of the next batch.

**Fix.** It omits a placement whose first batch is more than `max_unsettled_batches` after the plan's last, as the watermark does. That batch cannot be cut before the earlier hosts have settled the next one.

**Cost.** None.

**Test.** `TestPendingHostsCanSettleABatchOnlyOnceTheirFirstBatchMayBeCut` in `internal/operator/recover`.
