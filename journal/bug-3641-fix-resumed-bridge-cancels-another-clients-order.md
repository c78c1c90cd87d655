# Bug 3641: after an outage or a pause, `--cancel-on-disconnect` cancels another client's order

- **Found by** an independent tester, on real processes with the fix of bug 3523. 0.6.0 has it too. **Priority** 2, like bug 3523: a broken promise, after an ordinary fault.
- **Promise.** G10, docs/fix.md "Contract": "The bridge neither reports nor cancels the orders of the trader's other clients". Under "Reports", an order that another client has replaced "now belongs to that client".
- **Symptom.** While the bridge had no gateway, the trader repriced one of its orders through REST, and got 200 with `open`. The bridge reconnected 3 s later, and cancelled that order. FIX reported only `Canceled` with the Text `replaced`.
- This is bug 3523 without a restart. Unlike in bug 3524, the replace had settled seconds before the cancel left the bridge.

## Steps

1. Start `kiwara fix --cancel-on-disconnect` and `kiwara rest` for one trader, with a TCP relay in front of each gateway. Open a good-till-cancelled buy through FIX, and note its SecondaryOrderID.
2. Drop and refuse the FIX bridge's connections to the gateways, or pause it with SIGSTOP. Close the initiator's connection.
3. `PUT /v1/orders/ID` with a new price and quantity. Wait 3 s.
4. End the fault. `kiwara order status ID` says `cancelled`.

**Runs.** 2 of 2 with the outage, 1 of 1 with the pause, and 1 of 1 with the outage on 0.6.0. **Control** (1 of 1 with each fault): if the initiator disconnects after the report of the replace, the order stays open.

## Cause

`abandonedOrders.sendCancels` builds the cancels from the journal's state, however far that is behind, and an amendment keeps the client order ID. `openedBatches` guards only a start.
The SDK delivers a cancel that was enqueued without a connection once it has one, without waiting for the stream to replay the replace.

## Suggested fix

Only a cancel that names the order's opening closes every such window, as for bug 3524. Until the rules have one, state under "Limits" that a cancel closes a replacement that the bridge has not seen yet, also one made during an outage or a pause.
A read of the open orders after each reconnect would narrow the window, but would delay the cancels.

**Script:** `bug-3641-fix-resumed-bridge-cancels-another-clients-order`, with `--pause` for the pause.
