# Bug 1004: with one replica, a ledger key's replacement halted the network

**Found by** an independent test of the core. Release 0.4.0 passes its reproduction.

**Symptom.** With `replica_count` 1, settlement stopped at the effective batch, and the new process stayed at batch 0.

**Cause.** A new process copies only from other hosts, and the previous one [announces no later batch](bug-792-new-ledger-key-with-dead-sibling.md). Two processes of one node have no link.

**Fix.** `propose`, `sign --check-with` and `submit` refuse the amendment, and name the move that replaces the node instead. It stays valid in a block.

**Cost.** Such a network changes a ledger key only by a move.

**Limit.** An amendment that release 0.4.0 has already accepted still halts an upgraded network at its batch.

**Test.** `TestKeyReplacementOfASingleReplicaIsRefusedButValidInABlock`. On real processes, the amendment is refused. After the move and a stop of the old host, settlement continues and the history is readable.

## Fixed by certified voters

The two keys are [replicas with their own links](ledger-voters.md), so the new process copies from the previous one, which votes until then. The refusal is deleted, and so is its test.

`TestKeyOfASingleReplicaIsReplaced` fails if a node's other generations are no siblings. On processes, release 0.5.0 refused the amendment. With the fix the previous process exited with status 0, and a statement had the transfers from before and after.
