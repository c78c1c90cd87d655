# Bug 606: a read went back after a list of traders

An independent test of the clients saw `ListTraders` name batch 49 and, after a failover, `GetMarket` name batch 44.

The Go client raises its minimum batch from a list of reply types, which lacked `TraderList`. Both SDKs also omitted `NetworkStatus`.
Both replies now count. The fix has no cost.

Tests: `TestEveryReplyAdvancesTheSettledBatch`, and `stale-gateway.test.ts`.
