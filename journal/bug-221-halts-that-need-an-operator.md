# Bug 221: a gateway's largest incarnation, and a first start with two faulty matchers (open in part)

**Found by** reading, and by the simulator.

## The largest incarnation

**Cause.** A chunk that a gateway's key had signed with an incarnation near 2^64 left no higher one, so that gateway could never submit again, even with a new key.

**Fix.** A matcher does not pool a chunk whose incarnation's upper half exceeds 2^31 + batch / 16, unless a marker already selects it. A cut needs the listing of a correct matcher, so no head exceeds that limit, and the limit keeps growing for 109 years at 100 ms.

**Wrong guess.** That a fix needs a rules version. It changes what a matcher lists, not which blocks are valid. A fixed limit would only have moved the problem.

**Cost.** After its key has signed the limit itself, a gateway's first chunk waits for up to 16 batches and its next resend. A head that matchers of 0.4.0 have accepted stays.

**Test.** `TestGatewayStartsAfterItsKeyHasSignedTheLargestIncarnation` fails without the fix.

## Why no fix is possible for the first start

It halts only if two matchers are faulty and a third starts late without the vote log that `kiwara init` creates. That matcher has an empty disk, and four peers that hold none of its votes.
A matcher that has voted and lost its disk gets the same answers from two liars and two lagging peers, and must not vote again ([matcher-recovery.md](matcher-recovery.md#the-first-start)). Only the initial log tells the two apart, so its loss is a third fault.
`TestVoterWithoutItsInitialLogCompletesTheFirstQuorum` is expected to fail.

## Attempt that failed

For a head that matchers of 0.4.0 have accepted, a prototype reset every head above the limit at the next cut, which would need rules 4. The gateway's next chain was then included.
But its chunks were obsolete by the state before the reset, and `Chunks.Prune` discards what is obsolete at the second newest stable snapshot. Every matcher would delete chunks that its replay needs.
The chunk store, the pool and the fork detector all rely on heads that only rise, so the prototype was removed. A lost batch is worse than a gateway that must be replaced.
`TestNewChainFollowsTheLargestIncarnation` is expected to fail.
