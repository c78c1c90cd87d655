# Bug 109: a sweep's fills depended on the order of reveals

**Found by** an independent test of clearing.

**Symptom.** Under rules 2 with trader reveals, a sweep that ended inside a (price, batch) group filled the orders that were revealed first. Matchers that saw different orders split, and stopped settlement.
If they all saw the same, the result settled, no replay could reproduce it, and restarted matchers exited as diverged.

**Cause.** Speculation runs traders as their reveals arrive, and each appends its book changes to its task's buffer. Step 2 routed the buffer as it was, so the entries of a level were in the order of arrival.
That order is in no result or snapshot. The existing property test restored its replica before every batch, which sorted the books again and hid it.

**Fix.** `Task.AppendBookChanges` passes the changes on in the order of their traders, as a replay and a restore do. It merges adjacent spans, so without speculation the outboxes are the same as before.
No rule changes. A network that has already settled such a sweep cannot recompute that batch; the changelog says what to do.

**Test.** `TestLaterBatchesAreIndependentOfSpeculationAndRestores` keeps one replica speculating through 24 batches and restores another before each, under every rules version. Without the fix it fails under rules 2 at seed 0, batch 14.
