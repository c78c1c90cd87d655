# Bug 3520: with a damaged journal, `--cancel-on-disconnect` gives up before its first cancel

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 1: a failed safety control.
- **Promise.** G11, docs/fix.md "Cancel on disconnect": if the journal is damaged or does not respond, "the bridge finds the session's orders in the exchange's records, cancels them and exits".
- **Symptom.** With 450 resting orders from 450 batches and a round trip of 80 ms, the bridge exits with 1 after 30 s and has sent no cancel. All 450 then traded. Its error names no order: `orders may still be open despite --cancel-on-disconnect, among them [], so use kiwara order cancel: no order has closed for 30s`. A restart repeats the same search from its start.

## Steps

1. Start a default network with a TCP relay in front of each gateway, and `kiwara fix --cancel-on-disconnect`.
2. Send 450 good-till-cancelled buys that do not cross, one every 204 ms, and wait for each New.
3. Kill the bridge with SIGKILL. Flip one bit of the first order's entry in its `*.log` file.
4. Make the relay delay each direction by 40 ms. Start the bridge again, and wait for its exit.
5. `kiwara order list` shows 450 orders, and another trader's sell fills them.

**Runs.** 2 of 2. **Control:** the same 450 orders, sent at once so that they open in one batch, are all closed after 1 s with the same damage and delay.

## Cause

The search made one `ReadHistory` call for each distinct `OpenedBatch` of the trader's open orders, one after another, and returned nothing until all had succeeded.
`cancelWithoutJournal` sent its first cancel only after that, and its timeout of 30 s ran meanwhile. So it failed from 375 batches at 80 ms, or 3,000 at 10 ms.

## Fix

`orderSearch` reads 16 batches at a time, and cancels a batch's orders as soon as it has read it. It keeps what it has read across attempts, and a failed read affects only its batch.
The first read of a batch resets the timeout, but only for the batches of the first list of orders: another client's new orders would otherwise keep a bridge whose cancels fail from exiting.
An error without a known order says that the search is incomplete.

**Cost.** Up to 16 concurrent queries, and the opened IDs of those batches in memory.

**Tests.** `TestUnusableJournalCancelsOrdersOfManyBatches` and `TestUnreadableBatchLeavesOnlyItsOrdersOpen`.
