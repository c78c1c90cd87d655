# Bug 954: a restart during overlapping key replacements halted the network

**Found by** an independent test of the fixes of bugs 203 and 880.

**Symptom.** Release 0.4.0 had finalized seven replacements in consecutive batches, and all matchers restarted at the first. In 3 of 7 runs a new process then stayed abstaining, and no batch settled.

**Cause, by reading.** Leaders propose the empty blocks that end an abstention only for a peer that has sent a recovery request and no vote since. A process asked each peer only until it answered.
A peer that answered the new process, and then got a vote of the old one, never heard of the abstention again.

**Fix.** While handovers overlap, an abstaining process repeats its request to every peer. It ignores repeated answers, so the end of its abstention is computed as before. Eight of eight runs then settled through every replacement.

**Cost.** One request and answer per peer and retransmission interval, during such an abstention only.

**Test.** `TestAwaitedVoterKeepsAnnouncingItsAbstention`.
