# Bug 851: hosts that had handed over ended a survey at batch 0

**Found by** the [model test](witness-model.md).

**Symptom.** After a finished move, two removed hosts restarted while the new ones were silent. A restored matcher ended its survey without any certificate.

**Cause.** A host without shards announces batch 0, and a majority of empty disks counts at a network's first start.

**Fix.** A network with a live amendment is past its first start.

**Cost.** If such a network has stored no batch yet, a starting matcher waits for every ledger node.

**Test.** `TestHostsThatHaveHandedOverAreNoFirstStart`.
