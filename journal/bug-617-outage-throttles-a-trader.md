# Bug 617: the backlog of an outage throttled an honest trader

**Found by** an independent test of the core under faults.

**Symptom.** After three matchers paused for 3 s, a market maker with funds for 1.5 batches got 170,067 `insufficient_funds` in one batch. Its quota was then 1,024 slots for 13 s.

**Cause.** A gateway accepts eight intervals of orders during an outage, and they land in one batch, where they compete for one batch's funds. The debt that throttles was 65,536 whatever the quota, so part of one batch could exceed it.

**Fix, in rules 4.** A debt throttles only above twice `quota_slots` as well. Successful orders repay it also in later batches, so repeated outages do not add up. The average cost stays bounded by `history_rate`, and the default threshold is unchanged.

**Rejected.** Capping the cost of a batch whose time is two intervals after its predecessor's. By reading, the backlog need not land in that batch: a resumed matcher may report before it has the chunks, and a gateway's outage delays no batch.

**Result.** In the reproduction, one batch had 165,000 `insufficient_funds`, and no envelope was `over_quota`.

**Cost.** A provisioned trader that only fails is throttled after three full batches instead of one. Orders of a backlog still fail for lack of funds.

**Tests.** `TestBacklogOfAnOutageThrottlesNoTrader` and `TestDebtAboveTwoQuotasThrottlesUntilItIsRepaid`.
