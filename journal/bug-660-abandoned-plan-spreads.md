# Bug 660: one node's abandoned plan voided a running network's batches

**Found by** an independent test of the recovery fixes. A plan was installed on one node and abandoned. When that node started again, the running network adopted the recovery, and every ledger node discarded its settled batches.

**Cause.** The relay took a first recovery from any one sender, although the confirmations of a plan are signed before it runs. The fix of bug 118 turned the resulting halt into a truncation.

**Fix.** A node adopts a recovery from its peers only if f + 1 matchers send it. An amendment that follows an unadopted recovery in its sender's history needs the same, because a plan can hold several. The fix of bug 662 keeps the holder's placeholders out of the watermark.

**Cost.** A node without the plan needs links to three matchers, or the recovery in `amendment_files`; see bug 661. Nodes of 0.4.0 still adopt it from one sender, and three matchers of that release then vouch for it.

**Test.** `TestAbandonedPlanDoesNotSpread` in `internal/node/governance`.
