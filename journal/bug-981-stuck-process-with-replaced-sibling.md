# Bug 981: a stuck ledger process halted the replacement of two keys

**Found by** an independent attempt to break the fix of [bug 910](bug-910-stalled-replicas-halt-key-rotation.md).

**Symptom.** One replica was dead, and the keys of the other two changed in consecutive batches. One's disk filled just before that. Nothing settled until the stuck process was stopped.

**Causes.** The healthy replica announces no batch after its own effective one, so the matchers saw no source for the stuck one's successor.
With that fixed, 4 of 4 runs still halted: the healthy replica's successor gave its sibling link to the stuck process, and lacked batches that only the other successor had.

**Fix.** Matchers and gateways count the certified batch of a process that has announced its effective one.
A ledger node that has a batch, and is stalled before a sibling's effective batch, gives that sibling's successor the link for 1 s in every 5 s.
It does not retire the previous key, whose process may have the only copy of the history, and exits after 2 s without a sibling.

**Cost.** Settlement still pauses, because the first probe follows a stall of 5 s and 3 batch intervals.

**Tests.** `TestStuckLedgerProcessGivesWayWhileItsOnlySourceHasAReplacedKey` and `TestStalledLedgerNodeProbesItsStuckSiblingsSuccessor`.
The reproduction passes 4 of 4, with three and four nodes and either process stuck. Those of bugs 762, 850 and 910 still pass.
