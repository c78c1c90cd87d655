# Bug 3522: after a ledger stall, `--cancel-on-disconnect` leaves orders trading for 3 s

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 1, like bugs 3109 and 3110: a failed safety control, after an ordinary fault.
- **Promise.** G11, docs/fix.md "Cancel on disconnect": the bridge cancels "whenever its connection ends", and "repeats each cancel until the order has closed".
- **Symptom.** An initiator disconnected during a stall of settlement. When that ended 4 s later, the bridge sent no cancel for 25 batches, although the exchange accepted other traders' new orders from the 9th to 12th batch on. The order traded in each batch that had a seller, and closed in the 26th. An initiator that disconnects 4 s *later* has its order closed about 15 batches *earlier*.

## Steps

1. On a default network with three ledger nodes, start `kiwara fix --cancel-on-disconnect`, and open a good-till-cancelled buy of 1,000 lots.
2. Pause two ledger nodes with SIGSTOP.
3. After 2.5 s, close the FIX connection.
4. After another 4 s, resume the two nodes. Once settlement has resumed, wait 1 s, and sell one lot in each batch as another trader.
5. The sales fill up to the 25th batch after the stall, and `kiwara order status` shows the cancel in the 26th.

**Runs.** 3 of 3, with 9 to 17 fills. **Control** (2 of 2): with the disconnect just after settlement resumes, the order closes 10 to 12 batches after the stall, and does not trade.
The window is narrow: a disconnect 4.5 or 7 s into the pause, or during a pause of three matchers, passed once each.

## Cause

1. From 2 s without settlement the gateway refuses cancels with `OVERLOADED`. The SDK still sealed one, because its last `Credit` had `cancel_units`.
2. The SDKs allowed two copies of an escrowed envelope, and both fell in the stall. The envelope then stayed pending without another copy until it expired, and its 25 batches do not pass during a stall.
3. The bridge repeated a cancel only after its envelope had failed, or after 25 settled batches.

## Fix

Both SDKs no longer count the refusal of an envelope of only cancels if its `Credit` has no `cancel_units`, which a gateway announces only in a stall. They resend it after each `retry_after_ms`, so a copy arrives within one heartbeat of the stall's end.
Orders, and cancels that are refused for lack of credit, still have two copies.

A later envelope of the trader can be admitted first, and the SDK then may not resend the cancel. So the bridge repeats an abandoned order's cancel after 5 settled batches that applied none of its cancels, and then every 25 as before.
Repeating it every 5 batches would multiply the cancels that wait for credit in an overload.

**Cost.** In a stall, a client resends its pending cancels, which its reserve bounds, up to 2.5 times a second. Where a cancel takes more than 5 batches, the bridge sends it once more.

**Tests.** `TestRefusalsInAStallUseNoRetryOfACancel`, TypeScript's "refusals in a stall use no retry of a cancel", and `TestAbandonedOrdersAreCancelledUntilTheyClose`.
