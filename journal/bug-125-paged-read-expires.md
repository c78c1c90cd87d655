# Bug 125: a paged read of balances expired while it was being paged

**Found by** an independent test of the ledger's storage.

**Symptom.** With more than three ledger nodes, a page after about 7 s failed if it needed a shard on a node that no earlier page had read. Such a read could not fail over either.

**Cause.** Only the node that answered a query kept that batch readable.

**Fix.** A gateway that reads a batch at least four batches old sends every ledger node one cheap query at that batch, at most every four batches. That works with ledger nodes of 0.4.0.

**Cost.** While any read is being paged, every ledger node keeps the undo logs since its batch, within the same bounds as before. On the other nodes, a page must follow within 21 batches instead of 25.

**Test.** `TestPagedReadKeepsItsBatchReadableOnEveryNode`.
