# Bug 961: a batch that every replica has lost blocks replacements and moves

**Found by** an independent test of the recovery tools, after a recovery from a store that had lost a segment. A ledger key was replaced, and its previous process never exited. **Open.**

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
