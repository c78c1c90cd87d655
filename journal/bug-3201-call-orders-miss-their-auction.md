# Bug 3201: orders for a call missed its auction

**Found by** independent testers of 0.6.0.

**Symptom.** After an outage of 4 s, a closing auction traded 1 of 1,000 lots and set a wrong official close. Call-only and market orders also expired before an extended or halted call, or at a batch interval of 5 s, and traded continuously after a shortened call.

**Cause.** Clients gave such an order an expiry 2 s after the call's scheduled end, and orders expire before a batch's auction.

**Fix.** Rules 6 have call orders, which the exchange closes in the batch after their auction. [rules-6.md](rules-6.md) has the rejected designs and the cost.
Under rules 5 the SDKs add the batch interval to the expiry, which fixes only the long interval.

**Tests.** `TestCallOrderTakesPartInExactlyOneAuction`, `TestCallOrderNamesTheRunningCall`, `TestLevelsOmitWithdrawnCallOrders` and `TestCallOrderGetsATimeOnlyBeforeRules6`.
