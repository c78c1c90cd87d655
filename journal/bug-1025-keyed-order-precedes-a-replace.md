# Bug 1025: a keyed REST order preceded an earlier replace

- **Found by** an independent test of the clients.
- **Symptom.** A bid was lowered from 100.00 to 90.00. A keyed sell at 95.00, 30 ms later, got `self_trade`.
- **Cause.** A keyed order precedes the other orders of its batch. Since bug 995 it waits for earlier cancels, but not for replaces, which close an order too.
- **Fix.** It waits for their outcomes as well.
- **Cost.** A keyed order that follows a replace takes one more settlement.
- **Test.** `TestKeyedOrderWaitsForAReplaceOfAnotherOrder`. On real processes, 7 of 8 sells were rejected before the fix, and none after it.
