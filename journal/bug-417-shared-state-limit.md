# Bug 417: other traders' state lowers default limits (open)

**Found by** reading.

**Symptom, as the test shows it.** One trader's 2,048 orders, at a state limit of 1 MiB, lower another's limit below 100.

**Expected to fail:** `TestOtherTradersStateLowersNoLimit`.

## Why no fix is possible

One trader's default limits allow 132.5 MiB of state: 32 for orders, 64 for balances, 4 for sponsorships, 32 for movement IDs and 0.5 for accounts. The default state limit of 4,096 MiB holds 30 such traders.
On a network with more, any rule must give up one of three things:

1. The bound on memory (P8). Every matcher then runs out of it in the same batch, and again in each replay.
2. The defaults, always. Limits that depend on nobody else must fit when everybody uses them, which with 100,000 traders is 42 KiB each. That refuses every operation that the present rule refuses, and also does so on an empty network.
3. The defaults, only while the state is large. That is the present rule.

So the limits that no other trader can lower are the guaranteed 62 KiB and those that the administrator provisions. Closing others' orders to make room would only move the failure to them.
This argument concerns the defaults as a promise. It does not show that the present thresholds are the best ones, and no others were tried.
