# A history ended before its settled `LastBatch`

- **Found by** an independent test of the clients under a site partition.
- **Symptom.** 7 of 10 new clients read none of three settled transfers, and got no error.
- **Cause.** A gateway ends a range at its own last batch, and neither SDK compared that with `LastBatch`. `ProveRecords` reported `NOT_FOUND` in the same way.
- **Fix.** A read beyond the client's settled batch first waits until `LastBatch` has settled, or a cut from after the call has. It fails with `UNAVAILABLE` once the gateway has settled nothing for 5 s and 15 intervals, or after 60 s more in all.
  Setting `min_batch` alone would have failed the programs that pass a future batch to mean "until now". A `LastBatch` from 2^48 on still means no limit.
- **Regression.** At first the timeout ran from the call. An independent test of the SDKs showed that with a clock 15 s ahead, every read up to a future batch failed after 8 s, although the docs allow 60 s.
  The timeout now restarts with each settled batch. Accepting any advancing gateway would have been quicker, but one that is 15 s behind looks the same as that clock, and its history is incomplete.
- **Cost.** One progress query if the client has not seen `LastBatch`. A read up to a future batch takes one to two batches longer, plus the clock's lead: 16 s with a lead of 15 s, against 3 ms in 0.4.0. It fails while the network is stopped.
- **Still open.** With a clock over 68 s ahead, which trader reveals allow, such a read fails, and the error names the clock. `TestCutWaitSucceedsWithAnyClockLead` is expected to fail.
- **Tests.** `testHistoryThroughStaleGateway` and `TestCutWaitOutlastsAClockLeadWhileBatchesSettle` in `client`, and `sdk/typescript/test/stale-gateway.test.ts`.
