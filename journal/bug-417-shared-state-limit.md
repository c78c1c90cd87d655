# Bug 417: other traders' state lowered default limits

**Found by** reading.

**Symptom.** One trader's 2,048 orders, at a state limit of 1 MiB, lowered another's limit below 100. With the default of 4,096 MiB, one market maker with 4.2 million orders began to lower every default trader's limits, and 8.4 million left each 64 orders.

**Cause.** Two things let a single trader fill the shared budget.

- Items under a provisioned limit counted against it, although the administrator budgets those separately, and no step restricts them.
- The defaults were unrelated to the state limit. Below about 600 MiB, one default trader's limits exceeded half of it.

An earlier version of this entry called the whole bug inherent. Its argument covers only many traders.

**Fix,** in rules 5. Provisioned items do not count. A default limit allows at most a sixteenth of the state limit beyond its guaranteed value.
One trader then holds at most 7.125 sixteenths: six limits, its exempt balances, and the balances that its open orders can still create. The guaranteed part and one batch's new balances add 356 KiB, so from a limit of 8 MiB on it stays below the half at which limits fall.

The totals were already maintained. Each batch subtracts the counts of the provisioned traders, so no operation does more work.

| Option | Decision |
|---|---|
| Count only each trader's items beyond its guaranteed values | Small traders would never lower a limit. But every batch would recount each trader that it touches, and the limit would no longer describe the memory of a large population |
| Omit the largest trader from the total | It needs the same per-trader totals, and two traders defeat it |
| A share proportional to the free bytes | Each filler takes a constant part of the rest, so a few dozen exhaust it. With halving steps, each step takes twice as many as the one before |
| Steps that halve that sixteenth, instead of the present ones | Built first. By calculation, about 400 traders would then reach the guaranteed values, instead of about 2,800 |

**Cost.** With a small `state_limit_mib`, the defaults are lower from the start: below 2,560 MiB for unique order IDs, and below 512 MiB for open orders.

**Tests.** `TestOneTradersStateLowersNoOtherLimit`, `TestProvisionedStateLowersNoDefaultLimit` and `TestLimitsFallAsManyTradersFillTheState` compare clearing with the checker's model. The first two failed before the fix.

## What is inherent

Let a matcher have M bytes, and let a trader on an otherwise idle network be allowed D. Take k = floor(M / D) + 1 traders that each try to reach D, one after another.
If nobody's limit depended on another's state, each would succeed, because it does so alone. They would then hold more than M. So one of them is refused because of the others, unless the exchange closes others' orders, which fails those instead, or memory is unbounded (P8).
The only independent limits are those with D at most M divided by the number of traders. Those are the guaranteed values.

The default D is 292.5 MiB, so with M = 4,096 MiB no rule resists 15 traders. This one first lowers a limit at about 7, keeps the other half for the rest, and reaches the guaranteed values only with thousands.
