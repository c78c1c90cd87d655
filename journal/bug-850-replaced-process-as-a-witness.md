# Bug 850: a replaced ledger process can still be a witness

**Found by** reading, during the fix of [bug 792](bug-792-new-ledger-key-with-dead-sibling.md). It was later reproduced on processes: restored matchers cut 6 batches again.

**Symptom.** A ledger process and one sibling stop before the effective batch of its new key. The successor and the third replica settle later batches, and stop. Restored matchers accept the previous key, and end their survey with the two stale nodes.

**Cause.** The previous process's disk is intact, so it acts like a restored backup of its node. One that holds the effective batch no longer answers matchers, but still confirms a rebuilt sibling.

**Wrong guess.** That a fix must hear both processes at once. The matchers do see the same answers in an ordinary restart with one dead replica, shortly before the effective batch, but the two processes can answer in turn.

**Fix.** If a majority of the survey needs a process whose successor may have announced a batch, the matcher gives the successor the link, and asks it too. One that has yet to reach its effective batch answers with `PendingKey`,
a new message of node protocol 4. With a dead replica, settlement needs the successor a few batches later anyway.

**Cost.** Such a restart, within `max_unsettled_batches` of the effective batch, passed that batch after 16 s instead of 9 s, in one run each on a loaded machine.
If the successor lacks the data directory of `kiwara init`, it waits for the dead replica or for the manual step in docs/ledger.md.

**Tests.** `TestPreviousProcessThatMissedItsReplacementIsNoWitness`, `TestUnusedSuccessorLetsThePreviousProcessEndTheSurvey` and `TestSurveyGivesTheLinkToTheKeyThatItAwaits`. `TestWitnessModel` links awaited successors.
On processes, the restored matchers now wait, and then report the successor's later batch.

## With a lost disk

If the replica that settled with the successor had lost its disk, every node answered, and the survey ended without the successor. The previous process and the lagging replica also confirmed the rebuilt node.
On processes, restored matchers cut 49 batches again. Two successors could likewise settle batches that none of the three previous processes knew.

**Fix.** A survey in which every node has answered also waits for the successors that its majority needs. A rebuilt node disregards a sibling's certificate if that sibling's next key may have announced a batch.
It sees that from the certificate's batch or, once the previous process holds the effective batch, from a flag that extends the message. No exchange between siblings is needed: the same siblings end the survey, and the running matchers then confirm the node.

**Wrong guess.** The first version ignored every successor that had started empty, and so halted a plain restart during a rotation of three such keys. Such a successor now answers too, which counts once every node and key has answered.

**Cost.** A restart just before a rotation of three keys passed the first effective batch after 7 to 9 s; one run before the fix took 6 s. Successors without the directory of `kiwara init` are confirmed later, or need the manual step of [bug 980](bug-980-empty-successor-halts-survey.md).
With two such successors, a restart between their effective batches halted in one run, which it did not in one run before the fix. With three, that restart halted both before and after it, and the manual step ended the halt.

**Limit.** A previous process of 0.4.0 sends no flag, so upgrade a node before replacing its key.

**Tests.** `TestPreviousProcessDoesNotConfirmARebuiltNode`, `TestSurveyAwaitsSuccessorsThatAreAMajority` and `TestEmptySuccessorsEndTheSurveyOnceEveryKeyHasAnswered`. On processes, the restored matchers now wait.
