# Bug 3526: FIX orders with an unknown symbol block the session, its cancels and `--cancel-on-disconnect`

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 1: a failed safety control. It takes no fault, only a misconfigured symbol and a distant gateway.
- **Promise.** G11, docs/fix.md "Cancel on disconnect": the bridge cancels "whenever its connection ends". The manual names a wait only for the read of a market order's price.
- **Symptom.** After 300 orders for `ACME/USD` instead of `ACME-USD`, with a round trip of 80 ms, neither a cancel nor the disconnect closed a resting order for 25 s. It traded 10 s after the disconnect.
- It has the cause of bug 3107, work on the session's goroutine, but another query, and it needs no outage.

## Steps

1. Start a default network with a TCP relay in front of each gateway, and `kiwara fix --cancel-on-disconnect`. Open a good-till-cancelled buy.
2. Make the relay delay each direction by 40 ms.
3. Send 300 NewOrderSingle messages with the Symbol `ACME/USD`, and then the cancel of the buy. Close the connection 0.5 s later.
4. After 10 s, sell as another trader. It trades, and the buy closes about 126 batches after the disconnect.

**Runs.** 2 of 2. **Control:** with 300 orders in a listed market that the bridge rejects for their price, the buy closes before the disconnect.

## Cause

The session's goroutine read the whole catalog for every message that had an unknown Symbol, and for every SecurityListRequest.
So each such message delayed every later request, the heartbeats and the detection of a disconnect by one read.

## Fix

That of bug 3107 covers it. The catalog is read on another goroutine, and a request waits for it only until 2 s after its arrival, or 500 ms if a cancel or the end of the connection follows.
A later request of the burst that is past that deadline starts no read.

**Test.** `TestUnknownSymbolsDelayNeitherACancelNorADisconnect`. The tester's script now has the order closed 4 batches after the disconnect.
