# Bug 1202: a plan counted a replaced process as a current replica

**Found by** an independent test of restores.

**Symptom.** From the directories of a replaced process and of one crashed sibling, `recover plan --lost matchers` printed that no settled batch was missing, and dropped 46.

**Cause.** The planner identified a directory by its ledger index. It never asked which key had run on it, and nothing in the directory said so.

**Fix.** A replica is an index and a key generation, and the planner asks `HasReadQuorum` about the [certified voters](ledger-voters.md) of its last batch. A ledger node writes its public key to `witness/key` before it announces anything, and so does `recover install`.
A directory without that file counts only if its node has had one key, and one with a key that the planner does not know counts for nobody.

**Rejected.** Recording the generation's number: after a recovery has lost a replacement, another key gets the same number. Putting the generation into the directory's name, which would rename existing data.

**Wrong guess.** That certified voters alone would fix it. They say that generation 1 votes, but both generations' directories have the same name and the same records.

**Test.** `TestDirectoryCountsOnlyForTheKeyThatHasRunOnIt`.
