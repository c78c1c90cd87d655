# Bug 316: reads went back after a failover, a rewritten network file or a restart

An independent test of the clients found three ways to read a batch older than one already seen, through a gateway that lags.

- **A stream** that lost its connection before its first batch resumed at the last certified batch, which a reply does not advance.
  In both SDKs, a stream without a cursor now delivers only batches after what the client had seen when it opened the stream.
- **The CLI** keyed its stored batch by the network file's modification time, to tell apart test networks with one ID. It now stores a
  certified cut with the batch. A cut with a later time and no higher batch shows another run. The batch that 0.4.0 stored is not read.
- **The REST bridge** stores nothing. Its requests now wait until a batch that was cut after its start has settled.

Cost: a REST bridge that starts while the network is stopped answers 503 until it resumes, and waits as much longer as its clock is ahead.
The Go SDK gained `GetCertifiedCut` and `WaitForEarlierBatches` for these two.

Tests: `TestStreamResumesAfterAnEarlierRead`, `TestStreamAtALaggingGatewayOmitsTheBatchesBeforeAnEarlierRead`,
`TestSeenBatchOutlivesARewriteOfTheNetworkFile`, `TestRestartedBridgeReadsOnlyThroughACurrentGateway`, and `stale-gateway.test.ts`.
