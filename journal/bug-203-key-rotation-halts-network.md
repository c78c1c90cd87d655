# Replacing matcher keys in consecutive batches halted the network for good

- **Found by** an independent test of the clients' history.
- **Symptom.** Four old processes exited within a second. Their replacements abstained until a new view was finalized, which took five voters.
- **Cause.** The old process left at its effective batch, whether or not a quorum of others could vote.
- **Wrong guess.** That a minimum gap between replacements suffices. If two new processes start late, the third old one still leaves after a single block, and they need three.
- **Fix.** The old process votes for 8 more batches. It cannot certify them, so they prove that five other matchers run and have ended their abstention. Without those, the network waits and loses no voter.
  A replacement within 20 batches of the last is refused by the commands, by `submit` and by the matchers' pool. Blocks with one stay valid, and of those at most f old processes vote at once.
- **Same mistake.** Three ledger keys in consecutive batches left the only history with processes that had exited. An old ledger process now runs while a sibling is linked to it, and a sibling keeps that link until it has its history.
  A first version waited 10 more batches for that. With another replica down those never come, so the delay is a time.
- **Cost.** A replaced matcher key keeps its links for up to 16 more batches, and a ledger key those to its siblings for 2 to 4 s.
  Of the replacements in consecutive batches that 0.4.0 has finalized, four pass with a gap of 1.1 s, but seven still leave too few voters. Starting one abstaining key on its old data directory ended that.
  Doing so with all seven at once lost an epoch's escrow keys, which are encrypted for the old node keys.
- **Measured.** Seven keys 20 batches apart: a longest gap of 0.3 s. With no new process started until the network had waited 9 s, it resumed within 1.3 s. Three ledger keys in consecutive batches: 0.3 s, with the history intact.
- **Tests.** `TestOverlappingKeyReplacementIsRefusedButValidInABlock`, `TestAQuorumOfKeysCanCertifyEachBatchOfOverlappingHandovers`, `TestReplacedMatcherRunsUntilAQuorumHasCertifiedBatchesWithoutIt`, `TestLedgerNodeRetiresASiblingOnlyOnceItHoldsItsHistory`.
- **Still open.** `TestNetworkSurvivesKeyReplacementsInConsecutiveBatches` shows the halt after seven replacements that 0.4.0 has finalized, and is expected to fail. It needs escrow batches, which take one block each; with a gap of 20 batches it passes. No further fix has been tried.

## Replacements that 0.4.0 has finalized

- **Cause.** Each cut needs five keys in force, and so ends one more old process. A new process reported cuts while it abstained, and each cut gave it one block, where it needs three.
- **Wrong guess.** That an old process should wait until the earlier new ones vote. In eight simulated runs the network stopped by cut 13: no cut was possible, so no block ended an abstention.
- **Fix.** While more than f replacements overlap, leaders propose empty blocks as long as a connected matcher abstains, and an abstaining matcher reports no cut. A cut then proves that its reporters vote. Empty blocks are valid in every release.
- **Cost.** None for amendments that this release accepts, which never overlap. Otherwise an empty block per quarter of a view timeout while a connected matcher is silent.
- **Tests.** `TestNetworkSurvivesKeyReplacementsInConsecutiveBatches` now passes, and did so with gaps of 1 and 2 batches and start delays of 1, 3 and 12.
- **Measured.** On real processes, 0.4.0 finalized seven replacements in consecutive batches, and every node was then upgraded. The longest gap was 1.3 s under escrow and 1.4 s with trader reveals, in one run each without load.
  That also needed the fix of [bug 880](bug-880-pending-key-answers-recovery.md).
