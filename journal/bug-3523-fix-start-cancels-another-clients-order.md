# Bug 3523: a FIX bridge that starts with `--cancel-on-disconnect` cancels another client's order

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 2: a broken promise, after an ordinary crash.
- **Promise.** G10, docs/fix.md "Contract": "The bridge neither reports nor cancels the orders of the trader's other clients". Under "Reports", an order that another client has replaced "now belongs to that client".
- **Symptom.** While the bridge was down, the trader repriced one of its orders through REST, and got 200 with `open`. The bridge's next start cancelled that order. FIX reported only `Canceled` with the Text `replaced`, which says that the order continues under the other client.

## Steps

1. Start `kiwara fix --cancel-on-disconnect` and `kiwara rest` for one trader. Open a good-till-cancelled buy through FIX, and note its SecondaryOrderID.
2. Kill the FIX bridge with SIGKILL.
3. Through REST, place 200 one-batch orders in each of 50 batches. They only lengthen the next start's replay.
4. `PUT /v1/orders/ID` with a new price and quantity. Wait 2 s.
5. Start the FIX bridge again. `kiwara order status ID` says `cancelled`.

**Runs.** 3 of 3. With one order in each batch of step 3, 1 of 2. **Control** (2 of 2): if the replace precedes the kill, the order stays open.

## Cause

A start sent its cancels from the journal's old state, while it replayed the batches that had settled meanwhile. An amendment keeps the client order ID, so the cancel closed the replacement.

## Fix

A start first reads `GetOpenOrders`. An order's cancel waits while its `OpenedBatch` there is above the last batch that the journal has applied, and at most until the session has opened.
The replay then shows whose order it is. All other orders are cancelled at once, so a long replay does not leave them open, as a wait for the whole replay would.

If the read fails or takes more than 2 s, the bridge warns and cancels without it. A replace after the read is the race of bug 3524.

**Cost.** One query before a start's first cancels. The cancel of an order that opened after the journal's last batch waits until the replay has reached that opening.

**Test.** `TestStartSparesAnOrderThatAnotherClientHasReplaced`.
