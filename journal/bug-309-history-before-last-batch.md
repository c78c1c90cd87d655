# A history ended before its settled `LastBatch`

- **Found by** an independent test of the clients under a site partition.
- **Symptom.** 7 of 10 new clients read none of three settled transfers, and got no error.
- **Cause.** A gateway ends a range at its own last batch, and neither SDK compared that with `LastBatch`. `ProveRecords` reported `NOT_FOUND` in the same way.
- **Fix.** A read beyond the client's settled batch first waits until `LastBatch` has settled, or a cut from after the call has. After 5 s and 15 intervals it fails with `UNAVAILABLE`.
  Setting `min_batch` alone would have failed the programs that pass a future batch to mean "until now". A `LastBatch` from 2^48 on still means no limit.
- **Cost.** One progress query if the client has not seen `LastBatch`. A read up to a future batch takes one to two batches longer, and fails while the network is stopped or the client's clock is over 8 s ahead.
- **Tests.** `testHistoryThroughStaleGateway` in `client`, and `sdk/typescript/test/stale-gateway.test.ts`.
