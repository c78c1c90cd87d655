# Clients stayed on a partitioned site's gateway

- **Found by** an independent test of the clients under a site partition.
- **Symptom.** A gateway that reached one matcher and one ledger node served its last batch for as long as the partition lasted. After 49 s, FIX had reported no fill and REST listed a filled order as open, although their standby was current.
- **Cause.** The gateway compared only its own two stale numbers, and took a stall for the whole network's. The SDKs left a gateway only for silence or a dropped envelope.
- **Fix.**
  - A gateway is unavailable while the nodes that it does not reach can settle batches: a quorum of matchers, and most replicas of a shard. That protects new clients, HTTP readers and clients of 0.4.0.
  - Both SDKs compare their two gateways once the settlement stream has been idle for 12 intervals, and leave a primary that lacks a certified batch that the other had settled before. That covers gateways of 0.4.0, and other causes.
- **Rejected.** Closing sessions whenever the last cut is old would stop reads during every stop of the network.
- **Cost.** Reads fail if five matchers and two replicas of a shard are down together, which looks the same as a partition. During a stop, each client sends its standby a probe after 2.8 s and then up to 10 s apart, and one without a standby opens a second connection.
- **Tests.** `TestGatewayClosesSessionsOnceBatchesCanSettleWithoutIt`, `clientcore/lag_test.go`, and "leaves a gateway that is behind another" in `sdk/typescript/test/failover.test.ts`.
