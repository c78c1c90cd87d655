# Bug 3585: bugs 3112 and 3113 remain for an order that rested while its trader was busy

- **Found by** an independent tester, on real processes with the fixes of 3112 and 3113. **Priority** 2: a wrong answer. 0.6.0 gives both answers for every order (bugs 3112 and 3113).
- **Promise.** E10, docs/api.md "Scoped keys": `GetOrderStatus` gets `PERMISSION_DENIED` if the ID's latest order is another account's, and a read-only key gets its own closed orders. The manual names no bound. The entry of 3112 names 16 pages, which ran out here for an order that rested for 35 s.
- **Symptom.** Desk B's order 7 filled its 5 lots. Desk A then reused the ID, and cancelled with 840 lots open.
  B's trade-only key reads `cancelled`, `account` 11, `filled` 5, `unfilled` 840: an order that never existed, with another account's quantity. A's read-only key is told that its own order is outside its scope.

## Steps

1. Give trader 1 a trade-only key for account 11, and a read-only key for account 10.
2. Account 11 buys 5 lots under the ID 7, and they fill. Account 10 then places 1,000 lots under the ID 7.
3. In each of 160 batches, that order fills one lot, and the trader places 5,120 other orders for one batch.
4. Cancel the order, and send `GET /v1/orders/7` with each key.

**Runs.** 2 of 2. **Control:** without the other orders, the keys get 403 and 200. So they do with 130 batches of 2,048 orders.

## Cause

`searchOpening` in `internal/gateway/query/order_scope.go` stops after `maxOrderSearchPages` or `maxOrderSearchCost`, and then treats "not found yet" as a verdict: `replyIfAllowed(end, !ReadOnly)`. The search for an order's end returns `next_batch` in that case, but this one cannot be continued.

By reading, the bound is small in production:

- A page with a fill ends after 1 MiB of ledger entries, and any page after 512 batches in which the trader has records. So an order of a trader that is active in every batch is affected after at most 27 minutes.
- The 100 ms allow about 100 MB of entries, and those hold all traders' records. At the peak that is seconds. The search for the end has already used part of that cost.

## Fix

Only the opening gives a verdict. When the search has used up its job, it charges the session and continues in a new one, so other clients' jobs run in between.
After 1,024 jobs, or at the start of the history, it fails with `UNAVAILABLE`.

A cursor would have needed a new field, which older clients ignore. Failing at once would have denied a scoped key the status of most long-lived orders.

**Cost.** The query takes as long as the order's lifetime takes to read, within the session's budget.

**Test.** `TestScopedOrderStatusFindsAnOpeningBeyondOneSearch`.
