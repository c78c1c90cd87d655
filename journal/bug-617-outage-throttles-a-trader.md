# Bug 617: the backlog of an outage throttles an honest trader (open)

**Found by** an independent test of the core under faults.

**Symptom.** After three matchers paused for 3 s, a market maker with funds for 1.5 batches got 170,067 `insufficient_funds` in one batch. Its quota was then 1,024 slots for 13 s.

**Cause.** A gateway accepts eight intervals of orders during an outage, and they land in one batch, where they compete for one batch's funds. The history rule charges every failure, whatever time the batch covers.

**No fix was tried.** One in clearing needs new rules. The alternative is to bound what one trader has awaiting a cut.

**Test.** `TestBacklogOfAnOutageThrottlesNoTrader` is expected to fail. The same orders leave no debt in eight batches, and throttle their trader in one. It covers clearing only, so a fix in the gateway needs another test.
