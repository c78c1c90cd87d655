# Bug 2140: a stall of 750 ms made light clients change their gateway

**Found by** reading every constant of the SDKs that counts batches, for its duration with 50 ms batches. It was not seen on processes.

**Cause.** With `trader` reveals, a client with few operations leaves its gateway after three late batches that span 15. That span keeps one stall from making thousands of clients reconnect. It is 3 s with 200 ms batches, but was 750 ms with 50 ms.

**Fix.** In both SDKs the span is also at least 3 s.

**Tests.** `TestLightClientWaitsAsLongWithShortBatches`, and its twin in `unrevealed.test.ts`.

## The constants that still count batches

| Constant | With 50 ms batches | Why it stays |
|---|---|---|
| The heartbeat: 2 batches, at most 400 ms | 100 ms | It is a polling period, and the timeouts that it checks are times. It must be below the allowed gap of the shortest expiry, which counts batches |
| `maxGapBatches`: 5, or a fifth of the expiry | 1 s | The default expiry has a margin of 3 s under each preset |
| A new primary's cut may be 5 batches lower | 250 ms | Beyond that a seal waits for one probe, and nothing fails |
| The lag of the known cut: 15 batches, in Go plus those that an idle stream may also skip | 750 ms or more | The same |
| An idle stream's timeout: 12 batches | 1.5 s in Go | Both SDKs have a minimum in time |
| The previous epoch: 250 or 150 batches | 12.5 or 7.5 s | The matchers admit it for 300 batches |
| Two late batches of a busy client; a cut's announcement lasts 5 | | They count incidents and deadlines |
