# Bug 206: correct matchers throttled each other's shares after an outage

**Found by** an independent test of agreement and settlement.

**Symptom.** After three matchers were paused for 12 s with 93,000 envelopes pending, settlement resumed only after 17 s or more.

**Cause.** Shares were expected once, when their chunk arrived, and that expired after 5 to 10 s of wall time. They were then read at 80 KB/s, with the votes behind them.

**Fix.** A matcher expects one vector from each peer when it finalizes a cut, from the sizes in the cut's references, and another with each request. Neither depends on when or whether it received the chunks.
A share that precedes the finalization is a debt which that repays, and the finalization cannot wait behind it, because votes have their own connection ([bug 205](bug-205-false-sizes-in-a-proposal.md)).
Unused expectations still expire by time, which keeps a liar from saving them up. That no longer matters to a vector that is needed.

**Cost.** A liar may send four vectors per batch instead of three, and one more per request.

**Test.** `TestSharesOfChunksFromBeforeAnOutageAreReadAtOnce` fails without the fix. On real processes and four busy cores, the last pending batch settled after 20.0 s before, and after 2.8 and 2.5 s with the fix, with no bypass in the run that was inspected.
