# Bug 402: a query for an expired page failed or blocked other clients' reads

**Found by** an independent stress test of the gateway.

**Symptom.** One anonymous `GetCatalog` with an expired `batch` failed every other catalog read, and so every CLI order. Queries for expired pages of balances or depth blocked all reads of a gateway.

**Causes.** The read of the shared current catalog used the batch of the query that started it. And a replica's refusal of an expired batch was retried for 3 s, during which the query held its part of the scheduler's budget.

**Fix.** The current catalog is read at the published batch, and an older version enters the cache only once it has been read. A query for a state more than 25 batches below the watermark, which no replica has to keep,
asks each replica once after the first refusal, and fails with the last. That needs no new status, so it also works with ledger nodes of 0.4.0.

**Open.** If a replica is silent, such a query fails after at most 350 ms instead of at once. An independent attempt to break the fix paused one ledger node repeatedly, and 100 traders' expired pages then delayed another's reads to 2.3 to 2.7 s; none failed.
`TestExpiredPageFailsAtOnceWhileAReplicaIsSlow` is expected to fail.

**Tests.** `TestExpiredCatalogPageFailsNoOtherQuery` and `TestExpiredPageFailsAtOnce` (3.009 s of virtual time without the fix).
