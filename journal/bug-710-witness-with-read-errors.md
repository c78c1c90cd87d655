# Bug 710: a ledger node with read errors was a witness for a starting matcher

**Found by** reading the fix of [bug 650](bug-650-transient-eio-hides-settled-batches.md), and then shown in a test, not on running processes.

**Symptom.** Batch 6 had settled on replicas 1 and 2. With replica 2 down, replica 0 at batch 3, and replica 1 unable to read past batch 3, a matcher without results completed its survey at batch 3. Matchers that were restored together could then certify batch 4 again.

**Cause.** Any stored batch made a node a witness, although the unread records may be the ones that settled.

**Fix.** Such a node gives neither a matcher nor a sibling its last certificate until it has caught up with a confirmed batch. Siblings are included, because two nodes with read errors would otherwise confirm each other.
For the same reason, only a sibling's answer to a poll now counts as its confirmation. Before, the certificate of any fetched batch did, also for a node with an empty disk.

**Cost.** A node with a read error anywhere in the part of its log that a start reads counts as down until it has caught up. If two replicas of a shard have such errors while every matcher restarts, the network waits until one is readable or copied to a working disk.

**Test.** `TestNodeThatCannotReadTheEndOfItsLogIsNoWitness` fails without the fix. `TestNodeWithAPermanentReadErrorSettlesBatchesWhileASiblingIsDown` covers the way back into service.
