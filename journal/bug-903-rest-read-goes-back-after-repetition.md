# Bug 903: a REST bridge confirmed a keyed order and then denied it

**Found by** an independent test of the clients and connectors. Just after a partition, a bridge answered a repeated key with batch 54, and the next read with 404 "as of batch 53".

**Cause.** The repetition came from a witness's client, and the bridge's own client, which serves the reads, did not have that batch.

**Fix.** `describeRepetition` waits until the bridge's own client has the batch, also before it reports a conflict. In the same case the read then had batch 66.

**Cost.** A repetition at a lagging gateway waits for the failover, and gets 503 if its timeout ends first.

**Test.** `TestKeyedOrderOfAnotherBridge`.
