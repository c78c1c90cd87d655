# Bug 961: a batch that every replica has lost blocks replacements and moves

**Found by** an independent test of the recovery tools, after a recovery from a store that had lost a segment. A ledger key was replaced, and its previous process never exited. **Fixed in part.**

**Cause.** Retiring a key, a new key's readiness, a handover and `can-stop --wipe` all require a history without a gap. No node can tell a lost batch from one whose last copy is on a stopped node.

**Rejected.**

- A timeout would let the siblings refuse a previous process that has the last copy, which undoes the fix of bug 920.
- A record of the loss that `install` writes would not reach successors or added hosts, and the plan does not know what the surviving logs hold.

**Fix.** A node whose backfill has stalled for 3 s asks its siblings for their gaps, in the handover's message (node protocol 4). A gap that every host of every placement reports is lost: removing a directory cannot lose it again.
The node records it, siblings adopt the record, and `held_batch`, from which the four checks derive, passes it. A successor reports no gap from before its key unless it has adopted the record, and a node with read errors reports none.

**Cost.** One small request per sibling and batch interval while a backfill is stalled. `missing_count` and its alert still count lost batches.
The fix caused [bug 1101](bug-1101-restored-last-copy-wiped.md).

**Tests.** `TestReplacementKeyBecomesReadyWithoutABatchThatEveryReplicaHasLost`, `TestMoveFinishesWithoutABatchThatEveryReplicaHasLost`, `TestLostBatchesDoNotDelayTheRetirementOfASibling` and `TestLostBatchIsBackfilledFromARestoredDirectory`.

## Why no fix is possible

The wait remains if the loss follows the deletion of a removed host's or a replaced process's directory, and in a recovery that starts such a network's nodes empty. The running nodes give the same answers if that directory is intact,
has the last copy, and is only stopped. Ending the wait there tells the operator to delete it, which is bug 920. Only the operator knows which case it is. `TestBatchIsNotLostWhileAnotherDirectoryMayHaveIt` has the expected failure.

## Also open

A damaged record is no gap, because a later read may succeed. A log stores all of a node's shards in one record, so its gap is not lost while another node has the batch for one of those shards. Neither was attempted.
