# Bug 402: a query for an expired page failed or blocked other clients' reads

**Found by** an independent stress test of the gateway.

**Symptom.** One anonymous `GetCatalog` with an expired `batch` failed every other catalog read, and so every CLI order. Queries for expired pages of balances or depth blocked all reads of a gateway.

**Causes.** The read of the shared current catalog used the batch of the query that started it. And a replica's refusal of an expired batch was retried for 3 s, during which the query held its part of the scheduler's budget.

**Fix.** The current catalog is read at the published batch, and an older version enters the cache only once it has been read. A query for a state more than 25 batches below the watermark, which no replica has to keep,
asks each replica once after the first refusal, and fails with the last. That needs no new status, so it also works with ledger nodes of 0.4.0.

**A slow replica.** An independent attempt to break that fix paused one ledger node repeatedly. Each expired query waited 350 ms for it, and 100 traders' queries delayed another's reads to 2.3 to 2.7 s.
Now the first refusal sends the query to the remaining replicas at once, and it fails when most of them have refused. The shard's next query starts at a replica that answered. The same reproduction's longest read takes 0.2 s.
The cost: a paged read that is older than 25 batches fails as `unavailable` if two replicas have restarted since its first page, although the third could continue it.

**Tests.** `TestExpiredCatalogPageFailsNoOtherQuery` and `TestExpiredPageFailsAtOnce` (3.009 s of virtual time without the fix).
`TestExpiredPageFailsAtOnceWhileAReplicaIsSlow` takes 255 ms without the second fix. It times a shard's second query, since any first one needs 50 ms to leave a silent replica.
