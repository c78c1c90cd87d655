# Bug 108: during a move, a restarted gateway served old balances

**Found by** an independent test that checked recorded histories.

**Symptom.** The hosts of a pending placement crashed, the two old hosts settled a transfer and crashed, and a gateway that restarted with the first three served a batch without the transfer.

**Cause.** `GetUpperBound` took the announcements of the latest placement's hosts for proof, although hosts outside it could settle a batch.

**Fix.** The watermark counts the majority of one placement, and the upper bound needs every host of each placement that may have settled a batch. [Bug 107](bug-107-restored-matchers-fork.md) has the rule and its cost.
Hosts that a completed move has removed are not awaited.

**Tests.** `TestHostsOfAPendingPlacementProveNothing`, `TestPendingPlacementNeedsNoRunningHost` and `TestRemovedHostsAreNotAwaited`.
