# Bug 1026: bundles with a transfer starved keyed REST orders

- **Found by** an independent test of the clients.
- **Symptom.** Beside 20 bundles a second, each with a transfer from their account and an order of another, 85 of 88 keyed orders got 503.
- **Cause.** The fix of bug 993 exempted only requests that consist of transfers.
- **Fix.** No transfer refuses a keyed order. The bundle's other operations still do if they cancel it or use its ID.
- **Cost.** A later bundle's transfer can take the order's funds first, as a single transfer can.
- **Test.** `TestLaterBundleRefusesAKeyedOrderOnlyForItsOtherOperations`. On real processes, all 47 orders now succeed.
