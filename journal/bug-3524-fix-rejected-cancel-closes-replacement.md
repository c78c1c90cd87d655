# Bug 3524: a FIX cancel gets an OrderCancelReject, and still closes the order

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 2. A request acts against its report, but it is a cancel, so nothing trades. It takes no fault.
- **Promise.** G2, docs/fix.md contract 2: "Rejected means that the request had no effect and can have none"; the cancel was not resent. Also G10: other clients' orders are not cancelled.
- **Symptom.** Another client of the trader replaces a FIX order while its cancel is in flight. FIX reports `Canceled` with the Text `replaced`, and answers the cancel with an OrderCancelReject, `unknown_order`.
  By those reports the order continues under the other client. In fact the rejected cancel has closed it.

## Steps

1. Start `kiwara fix` and `kiwara rest` for one trader. Open a good-till-cancelled buy through FIX, and note its SecondaryOrderID.
2. Send `PUT /v1/orders/ID` with a new price. 20 ms later, without waiting for the reply, send an OrderCancelRequest.
3. The cancel gets an OrderCancelReject, and `kiwara order status ID` says `cancelled`.

**Runs.** 10 of 10 attempts in two runs. **Control** (5 of 5): a cancel that follows the report of the replace is rejected too, and the order stays open.

## Cause

At the record of the other client's replace, `orderEvent.closeOrder` in `internal/frontend/fix/settlement.go` calls `failPendingCancels`, which assumes that the exchange no longer holds the ID.
An amendment keeps the ID, so the cancel's envelope then succeeds, in the same batch or a later one. `applyRecordedCancel` finds no open version, and reports nothing.

By reading, the cancel of a pending MassQuote or mass cancel closes such a replacement too.

## Suggested fix

After a closure as `replaced`, leave the order's pending cancels to their own records, as `IsReplaced` does for a pending replace, and answer one that succeeded with `Canceled`.
Only a cancel that names the order's opening could spare the other client's order. Until the rules have one, state the race under "Limits".

**Script:** `bug-3524-fix-rejected-cancel-closes-replacement`.
