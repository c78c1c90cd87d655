# Orders were expired when sealed, refused at long intervals, or placed late

- **Found by** an independent test of the SDKs, and a search for faults that users of similar systems have reported.
- **Symptoms.**
  1. With `ExpiryBatches: 5`, about half of an idle Go client's orders expired. So did the first orders of a TypeScript client that replayed a long history.
  2. At a `batch_interval_ms` of 20,000, a healthy network's client refused orders with "no gateway was available for 5s".
  3. After a backward step of the clock, TypeScript placed a queued order 18 s late.
- **Causes.**
  1. Both SDKs took the last known cut for current whenever the link was alive. An idle stream shows one batch in ten, and a replaying one no recent batch.
  2. The flush schedule held an operation for a share of the interval, which exceeded the delivery timeout.
  3. The queue measured with `Date.now()` alone.
- **Fixes.**
  1. Both SDKs compare the time since the last answered probe with the batches seen since. If the lag exceeds what the expiry can spare (15 batches of the default 25, 1 of 5), the seal waits for a probe.
  2. Both wait at most 2 s for a flush.
  3. `readElapsedMs` is monotonic and adds forward steps of `Date`, so it still counts a suspension.
- **Wrong guess.** Go's first version also counted a stream's complete silence as lag. A silence of more than ten batches means that nothing settles, so it now counts as ten.
- **Cost.** With an expiry below 20 batches, an order after an idle period often waits one round trip. At intervals of several seconds, a busy client sends more envelopes per batch.
- **Tests.** `clientcore/stale_cut_test.go` and `sdk/typescript/test/queue.test.ts`.

**A test that relied on the old behaviour.** The console's test of a pending order sent it 2 s into a stop, and then failed twice with "could not be sent". By reading, the new probe learns of the stall, so the SDK refuses at once, as documented.
The test now sends the order before the gateway declares the stall, about 1.5 s after the stop, with the same assertions. An independent review found it as strict, except that the gateway now accepts that order instead of refusing it.
A proxy that clears `credit` in progress replies would restore that path, and remove the dependence on those 1.5 s.
