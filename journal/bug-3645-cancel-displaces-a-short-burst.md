# Bug 3645: a cancel displaced the orders of a short burst

**Found by** the simulator, with seeds 10 and 68, after the fix of [bug 3110](bug-3110-queued-orders-trade-after-a-disconnect.md). 0.6.0 does not have it.

**Symptom.** With only two faulty matchers, an SDK refused an honest order as `overloaded`, although it would have had quota a batch or two later.

**Cause.** The fix refused, at once and for every client, the orders before a cancel that do not fit one batch with it.

**Fix.** Both SDKs do that at once only with `HoldsDuringOverload`, which the bridges and the command line set. Otherwise the orders have the hold timeout to leave, as they have for credit.

**Cost.** Without that option, a cancel can wait for about 1 s behind orders that lack quota.

**Tests.** `TestCancelDisplacesOnlyTheOrdersThatOutlastTheHoldTimeout` fails without the fix, and has a twin in TypeScript. Seeds 1 to 300 pass. `TestCancelDoesNotWaitBehindOrdersWithoutQuota` now sets the option.
