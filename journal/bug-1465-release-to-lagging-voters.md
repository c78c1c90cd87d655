# Bug 1465: a former voter released one of the last two copies of a batch

**Found by** the [simulator](simulating-voters.md), in seeds 3000498, 3001044 and 5000347.

**Symptom.** A former voter exited, or released a shard, although only one other node had a settled batch that it held. Its files remained, and nothing was lost.

**Cause.** A former voter keeps following, so it holds batches after its last one as a voter. It required those only as far as each voter had come, and assumed that two other nodes had the later ones.
That fails if a voter has been wiped and is still behind, or if the voters are behind an earlier configuration that settled the batch and has lost a disk. The second case takes one wipe.

**Options.** Requiring every local batch would keep the shard for ever when the voters are always one batch behind (`TestShardsAreReleasedAlthoughTheNewHostsAreAlwaysBehind`).
Requiring witnesses alone was the first guess, and leaves the second case.

**Fix.** Each voter must be a witness, and hold a batch whose `Current` is the latest that the former voter knows. A later batch then settles only on a majority of those same voters.

**Test.** `TestOldHostsKeepShardsWhileAVoterIsNoWitnessOfTheLatestVoters`.
