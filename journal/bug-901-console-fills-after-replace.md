# Bug 901: the console reported fills that never happened

**Found by** an independent test of the clients and connectors. A bid of 10 that the CLI replaced with 4 and then 50 showed "filled 6 in total" and "filled -40 in total". The fix of bug 329 introduced it.

**Cause.** The ticket took the original quantity minus the status's remainder for the fills, but a replace changes the remainder too. The path after a reload did the same.

**Fix.** `readOrder` sums the order's fill records up to the status's batch. A pending order is stored with its first possible batch.

**Cost.** One read of the trader's fills since the order, whenever its status changes.

**Test.** The browser test "a replace is not reported as a fill, before or after a reload". The test "the outcome includes later fills" changed only the remainder and expected a fill, so it asserted the bug. It now also injects the fill record.
