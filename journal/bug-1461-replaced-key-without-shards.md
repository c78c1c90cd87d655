# Bug 1461: the replaced key of a host without shards never exited

**Found by** the [simulator](simulating-voters.md), in seed 10964.

**Symptom.** The previous process kept running and reported itself as ready, at the last batch before the matchers closed its links.

**Cause.** A process learns the voters from its own logs or from its siblings' inventories. A host that has never had a shard has neither.

**Fix.** A process without shards exits when it adopts the amendment that replaces its key. It has opened the logs of every earlier configuration by then, so none can need it.
Waiting for the effective batch would not work: a process that is down at that time hears of no later batch.

**Test.** `TestProcessWithoutShardsExitsOnceItsKeyIsReplaced`.
