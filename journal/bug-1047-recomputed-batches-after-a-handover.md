# Bug 1047: no node got the recomputed batches after a handover

**Found by** an independent test of the recovery tools. A fourth ledger node was added, and three disks were lost soon after the handover. The survivor had handed over one shard.
After the recovery the ledger stalled at the handover's batch.

**Cause.** An empty node's installation stops at the first batch that only the survivor has, so it stored no later, recomputed batch. The survivor's log already had those batches, without that shard.

**Fix and cost.** Those of [bug 1046](bug-1046-plan-relies-on-a-handed-over-log.md): the plan holds the earlier batches too, so the empty nodes are filled to the end.

**Test.** `TestPlanHoldsTheBatchesOfAHandedOverShard`. The reproduction on real processes ran with a lead of 130 batches for the move, because 50 ran out on a loaded machine.
