# Bug 850: a replaced ledger process can still be a witness

**Fixed in part. Found by** reading, during the fix of [bug 792](bug-792-new-ledger-key-with-dead-sibling.md). It was later reproduced on processes: restored matchers cut 6 batches again.

**Symptom.** A ledger process and one sibling stop before the effective batch of its new key. The successor and the third replica settle later batches, and stop. Restored matchers accept the previous key, and end their survey with the two stale nodes.

**Cause.** The previous process's disk is intact, so it acts like a restored backup of its node. One that holds the effective batch no longer answers matchers, but still confirms a rebuilt sibling.

**Wrong guess.** That a fix must hear both processes at once. The matchers do see the same answers in an ordinary restart with one dead replica, shortly before the effective batch, but the two processes can answer in turn.

**Fix.** If a majority of the survey needs a process whose successor may have announced a batch, the matcher gives the successor the link, and asks it too. One that has yet to reach its effective batch answers with `PendingKey`,
a new message of node protocol 4. With a dead replica, settlement needs the successor a few batches later anyway.

**Cost.** Such a restart, within `max_unsettled_batches` of the effective batch, passed that batch after 16 s instead of 9 s, in one run each on a loaded machine.
If the successor lacks the data directory of `kiwara init`, it waits for the dead replica or for the manual step in docs/ledger.md.

**Tests.** `TestPreviousProcessThatMissedItsReplacementIsNoWitness`, `TestUnusedSuccessorLetsThePreviousProcessEndTheSurvey` and `TestSurveyGivesTheLinkToTheKeyThatItAwaits`. `TestWitnessModel` links awaited successors.
On processes, the restored matchers now wait, and then report the successor's later batch.

## Still open

If the replica that settled with the successor has lost its disk, every node answers, and the survey ends without a majority. The previous process and the lagging replica also confirm the rebuilt node.
Closing that takes the same exchange between siblings, and a wait for the successors when all three previous processes answer. That was not attempted. `TestPreviousProcessDoesNotConfirmARebuiltNode` is expected to fail.
