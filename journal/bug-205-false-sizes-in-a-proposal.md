# Bug 205: one proposal of one liar stopped settlement

**Found by** an independent test of agreement with faulty matchers.

**Symptom.** With trader reveals, a leader's close listed 400 real digests with size 0. Settlement stopped for 30 s or more, although the liar was killed.

**Cause.** The correct matchers requested those chunks from each other, and expected the liar's sizes. A server answers by digest, so every answer was unexpected, was read at the discard rate, and held up the votes behind it.
The requests repeated for ever, because no chunk can match such a reference. [Bugs 206](bug-206-shares-throttled-after-outage.md) to 208 share the second half: one wrong guess delayed everything that the peer sent.

**Fix.**

1. Consensus messages, reports, signatures and probes between matchers have a TCP connection of their own (node protocol 4), and wait only for a total of their own. They still count against the common total, so the sum that a liar can send is unchanged.
   Heartbeats have their own quota, because they shared that of discarded frames.
2. A request for a proposed chunk expects the most that a correct server can answer: 1 MiB per chunk, and 17 MiB per request.
3. A reference is not requested once the chunk with its digest is known to have another reference.

**Options that were rejected, by reasoning.** Discarding an excess instead of delaying it needs a bound on discarded bytes, which is another guess. Parking it in memory allocates before the limit applies, and blocks when the buffer is full.
Moving the other kinds to the new connection instead would put the resends that follow a reconnection on the old one, in front of the votes, while the new one is still being dialed.
Dropping a proposal's demand when its view ends could keep a distant matcher from ever completing a fetch.

**Cost.** One more connection between each pair of matchers. With a node of 0.4.0, only 2 and 3 apply. A report or block that exceeds its own row still delays its sender's votes (bug 220).

**Tests.** `TestFalseSizeInAProposalMakesNoResponseUnexpected` applies the real limits to a matcher; `TestExcessOfAnotherKindDelaysNoVote` and `TestThrottledFrameDelaysNoVote` cover the total and the connection.
The simulator now applies the real rates to every vote and report between correct matchers. On real processes the longest gap was 39.9 s before and 0.3 s after.

**What the simulator's check found.** Of 1,200 seeds, two exceeded a rate. In seed 419 a matcher that was 90 batches behind reported every cut that it had missed, at once; it now skips those that a proposed cut proves settled.
In seed 1069 a matcher answered the backlog of an 8 s pause. A real one has lost its connections by then, which the simulator does not model, so the check leaves out the backlog of a paused sender or receiver.
