# Bug 745: a recomputed segment needed replaced keys

**Found by** an independent test of the recovery tools. Three matcher keys had been replaced and deleted, and every store had lost one old segment. The plan recomputed it, could never get five signatures for it, and so could not be installed. No message said why.

**Cause.** Every recomputed result was required, also one that only restores the archive.

**Fix.** The plan marks the results of lost segments before that of its snapshot as optional if a key of their batches has been replaced. `install` omits those that lack signatures, and restores them if they have them.
`plan`, `sign` and `install` name the result, the matchers and the batch of the keys. The mark is part of the plan's digest.

**Cost.** Release 0.4.0 cannot read a plan with the mark.

**Tests.** `TestLostSegmentNeedsNoReplacedKey`. The reproduction on real processes passes.

## What remained

Nodes, clients and proofs verify a result with the keys of its own batch, so without five of those no valid certificate can be made. An omitted segment stays lost, and a plan that needs such a result for its state cannot be installed.
Letting later keys certify an earlier batch would change what every released client accepts, and was not tried.

## A node that does not prune

An independent test then saw `install` fail on an empty ledger node without `archive.retained_batches`, because it filled the log from batch 1. A network with one store cannot set that field.
If neither the stores nor the plan have a segment of its shards, such a node now starts at the newest archived snapshot, with a gap that it backfills from its siblings. `TestLedgerNodeThatDoesNotPruneStartsAfterALostSegment` shows it.
A network that has had rules 1 still needs every segment, because a matcher's snapshot lacks some of the ledger's state.

The same test saw `held_batch` stay below the lost segment. That is its meaning: no copy of those batches exists, so no replica is complete.

## The original signatures

**Wrong guess.** That a recomputed result needs new signatures. Five matchers have signed it once, and only the archive had dropped nine certificates of every ten.

**Fix.** `inputs/FIRST.certificate` holds the certificates of all its batches, under the same name and in the same number of requests. A longer list replaces a shorter one only if it has each of its results, so a second chain replaces none.
For a batch with a replaced key, the planner takes the signatures from there, from a log, or from another shard's segment. The last two also serve archives of earlier releases.

**Rejected.** Taking them for every batch. A plan for a lost ledger could then need no operator's signature at all, depending on where the last segment ends.

**Tests.** `TestRecentResultNeedsNoReplacedKey` and `TestLostSegmentIsRestoredWithItsOriginalSignatures` fail without the fix. `TestLostSegmentNeedsNoReplacedKey` now removes every certificate of its batches too.

## Why the rest is inherent

If no source holds a batch's certificate, and three of its keys are deleted, a valid one needs five signatures, and only four keys exist. Every released node, SDK and proof verifier accepts a result only with five keys of its own batch, and must keep working.
Accepting later keys instead would also let the operators of any later time rewrite the history of earlier ones, and give one batch two valid certificates.
