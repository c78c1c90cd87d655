# Bug 961: a batch that every replica has lost blocks replacements and moves

**Found by** an independent test of the recovery tools, after a recovery from a store that had lost a segment. A ledger key was replaced, and its previous process never exited. **Fixed**, as the last section describes.

**Cause.** Retiring a key, a new key's readiness, a handover and `can-stop --wipe` all require a history without a gap. No node can tell a lost batch from one whose last copy is on a stopped node.

**Why it is not fixed.** No fix was implemented. Two were considered:

- A timeout would let the siblings refuse a previous process that has the last copy, which undoes the fix of bug 920.
- A record of the loss that `install` writes would not reach successors or added hosts.

A safe fix needs each node to report its gaps, and each of the four checks to compare them with those of the node that is to go. That changes the node protocol and the handover.

**Test.** `TestReplacementKeyBecomesReadyWithoutABatchThatEveryReplicaHasLost` is expected to fail.

## Attempt that failed

Hosts compared their gaps, and recorded as lost the batches that all of them reported. Key replacements, moves and wipes then finished on real processes.
Two independent tests made that record wrong, and `can-stop --wipe` then released a last copy: [a restored backup](bug-1101-restored-last-copy-wiped.md) had the batches, or [previous processes](bug-1140-previous-processes-declare-batches-lost.md) reported gaps that their successors did not have.
A host cannot know that no directory has a batch. Waiting loses nothing, so the change was undone.

## Fixed by inventories

Each node now reports the ranges that it stores and those that it has verified, and every check [compares the leaving node's ranges with the voters'](ledger-inventories.md). A batch that the leaving node lacks too is no obstacle, and nothing records it as lost.

`TestBatchThatEveryReplicaHasLostBlocksNoReplacementOrMove` replaces the expected failure, and fails if a release requires every batch from 1. `TestWipeOfAFormerVoterNeedsCopiesOfTheBatchesThatItHas` covers `can-stop --wipe`.
On processes, with one record corrupt in all three logs, the previous process of release 0.5.0 had not exited after 45 s. With the fix it exited, its successor was ready, a move finished, and the wipes of the removed hosts were approved.

**Limit.** `can-stop --wipe` still refuses the directory of a process that has exited, because a silent node may have the batch. That process's exit with status 0 is the same check, made while it could answer.
