# A history ended before its settled `LastBatch`

- **Found by** an independent test of the clients under a site partition.
- **Symptom.** 7 of 10 new clients read none of three settled transfers, and got no error.
- **Cause.** A gateway ends a range at its own last batch, and neither SDK compared that with `LastBatch`. `ProveRecords` reported `NOT_FOUND` in the same way.
- **Fix.** A read beyond the client's settled batch first waits until `LastBatch` has settled, or a cut from after the call has. It fails with `UNAVAILABLE` once the gateway has settled nothing for 5 s and 15 intervals, or after 60 s more in all.
  Setting `min_batch` alone would have failed the programs that pass a future batch to mean "until now". A `LastBatch` from 2^48 on still means no limit.
- **Regression.** At first the timeout ran from the call. An independent test of the SDKs showed that with a clock 15 s ahead, every read up to a future batch failed after 8 s, although the docs allow 60 s.
  The timeout now restarts with each settled batch. Accepting any advancing gateway would have been quicker, but one that is 15 s behind looks the same as that clock, and its history is incomplete.
- **Cost.** One progress query if the client has not seen `LastBatch`. A read up to a future batch takes one to two batches longer, plus the clock's lead: 16 s with a lead of 15 s, against 3 ms in 0.4.0. It fails while the network is stopped.
- **Tests.** `testHistoryThroughStaleGateway` and `TestCutWaitOutlastsAClockLeadWhileBatchesSettle` in `client`, and `sdk/typescript/test/stale-gateway.test.ts`.

## Without a clock

- **Symptom.** With a clock over 68 s ahead, a read up to a future batch still failed.
- **Fix.** A cut that includes a chunk was made after that chunk was sent. On request, a gateway names the last cut that included one of its own chunks, and that chunk's age by its monotonic clock. An idle gateway sends an empty chunk for it.
  Both SDKs wait for a chunk that is younger than the call. That also ends the reliance on a clock that is not behind.
- **Measured.** Against the demo, a TypeScript read up to a future batch took 0.2 to 0.7 s, with the clock right, an hour ahead or an hour behind (three reads each).
- **Rejected.** The gateway's wall clock: a paused machine resumes with an old clock and old cuts at once. No limit on the wait: it would last as long as the clock's lead.
- **Cost.** Two new fields, and at most one pending empty chunk per gateway while such reads wait. With a gateway of 0.4.0 the SDKs still compare clocks.
  The age is the gateway's word, as the completeness of its history is. `WaitForEarlierEnvelopes` keeps the certified time, so it is still slower with a clock that is ahead, but never fails for it.
- **Tests.** `TestOwnCutFollowsARequestOnlyWhileTheGatewayReachesTheMatchers`, `TestOwnCutCountsOnlyIfItsChunkFollowsTheCall`, and "a history ends at a cut of the gateway's own chunk" in `stale-gateway.test.ts`.
