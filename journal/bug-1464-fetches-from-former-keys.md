# Bug 1464: a replica asked every former key for a batch before the voter that had it

**Found by** the [simulator](simulating-voters.md), in seed 1000132.

**Symptom.** After a power loss, with one replica dead, settlement took more than 5 s to resume. A second replica had stopped just after it installed a snapshot, and announced nothing until it had the next batch.

**Cause.** It asked its siblings in a fixed order, at 250 to 500 ms each, and three former keys of its own index came first. Each old batch that one of them served made that one the first again.

**Fix.** Siblings whose inventory lists the batch come first. The others stay in the cycle, because an inventory can be 5 s old.

**Test.** `TestCatchUpAsksNoSiblingThatLacksTheBatch`.
