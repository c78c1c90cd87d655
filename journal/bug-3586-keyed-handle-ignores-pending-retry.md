# Bug 3586: a keyed handle resolves to `expired` while an earlier retry is pending, and that retry pays

- **Found by** an independent tester, on real processes with the fix of 907. **Priority** 1: a payment acts against its report. 0.6.0 has it too, as part of bug 907.
- **Promise.** H4, docs/rest.md "Errors and retries": "The handle of a keyed request also covers the equal requests with its key so far." After `expired`, it is safe to submit again.
  The entry of 907 lists the case as a cost, but the manual does not.
- **Symptom.** The handle resolved to `expired` after the same bridge had sent a retry with the key. That retry then paid. A program that pays under a new key after `expired` pays twice.
  It may hold no second handle, because the retry can be an HTTP library's, or end in a proxy's 504.

## Steps

1. Send a keyed transfer while the links to both gateways lose it. It gets 504 and a handle. Restore the links after its expiry.
2. Pause three matchers. Send the request again with its key and `timeout` 1 s. It gets 504.
3. `GET /v1/resolutions/{first handle}` returns 200 with `expired`.
4. Resume the matchers. The statement has the transfer.

**Runs.** 2 of 2, and 1 of 1 on 0.6.0. **Control:** without the pause, the handle resolves to `applied`.

## Cause

`searchGateways` in `internal/frontend/trading/keyed_handle.go` ended its search at the batch of `GetTrader`, which is the last one that the bridge's gateway has settled. It does not wait for envelopes that were sent before the resolution.
By reading, the same happens without any fault if the resolution falls between a retry's submission and its settlement, or if the retry settled through a gateway that is ahead of this bridge's.

## Fix

If the first search finds nothing, the resolution calls `WaitForEarlierEnvelopes`, and searches again.

**Cost.** A negative answer takes about 7 s longer with 200 ms batches, and times out while the network is stopped. A retry that a bridge still holds unsent during an overload is not covered; its own reply is.

**Test.** `TestKeyedHandleWaitsForAPendingRetry` gets `expired` without the fix.
The promise check kills each bridge within 4 s, so its client would wait for such an answer until the run ends. It now repeats the request with its key after 10 s, as it did after `expired`.
A second reader found that this alone was weaker, since no negative answer was checked any more. So after the load, a bridge that is not killed must resolve each remaining keyed handle, to `applied` exactly if its request opened. Nobody else has read that addition.
