# Bug 902: one failed query after a reload lost a pending order's outcome

**Found by** an independent test of the clients and connectors. The ledger nodes paused for 8 s after a reload. The order filled, and the ticket kept showing "unavailable".

**Cause.** Any error of `getOrderStatus` or `waitForEarlierEnvelopes` ended the wait, and the stored order was then deleted.

**Fix.** `retryQuery` repeats a query after a transient error. Any other error is shown as an unknown outcome, and the order stays stored for the next reload. A cancel's resolution and its mark after a reload had the same mistake by reading, and also use `retryQuery`; they have no test of their own for it.

**Cost.** The ticket stays disabled for as long as the queries are unavailable.

**Test.** The browser test "a pending order's outcome survives failed queries after a reload".
