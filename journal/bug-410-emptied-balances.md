# Bug 410: emptied balances escaped the state limit

**Found by** an independent test of clearing.

**Symptom.** Traders that passed the same units from account to account grew a matcher's heap by 3 MiB each, while the state's size stayed constant.

**Cause.** A matcher freed a trader's empty holdings only above 65,536. Snapshots list them, so the threshold belongs to the rules.

**Fix, in rules 4.** The threshold is 32, or a quarter of the trader's balances and orders, which amortizes the pass over both. It is checked after a trader's postings, and for every trader once in 32 batches.
The second check frees the holdings from rules 3, and those of a trader that cancelled its orders afterwards.

**Rejected.** Counting empty holdings as state would lower everybody's limits for memory that nobody needs.

**Cost.** A trader that empties many balances has its holdings rebuilt more often.

**Tests.** `TestEmptiedBalancesAreFreed` and `TestRules4FreeTheEmptiedBalancesOfAnIdleTrader`.
