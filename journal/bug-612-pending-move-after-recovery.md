# Bug 612: a recovery left a pending move at its original batch

**Found by** an independent test of the operator's tools. The plan said that a move for batch 900,000 takes effect in batch 451, and the removed node kept its shards.

**Cause.** A recovery advanced each period's first batch, but not the copy in its placement, which the handover reads.

**Fix.** It advances both.

**Cost.** If release 0.4.0 has recovered a network with a pending move, that handover waits until its old and new hosts run the same release.

**Tests.** `TestRecoveryAdvancesAPendingMove` in `internal/protocol`.
