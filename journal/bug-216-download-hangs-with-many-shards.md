# Bug 216: with 1,024 shards, a ledger node that downloaded a snapshot hung

**Found by** an independent test of the ledger's storage.

**Cause.** Each offer, one per shard and sibling, made the node test every stored offer against every shard, on the event loop. That is cubic in the shard count.

**Fix.** The candidates are the batches that are offered for one shard, and the node chooses only at the last shard's offer and once per interval.

**Test.** `TestWorkOfARoundOfOffersIsLinearInTheShards` counts allocations.
