# Bug 745: a recomputed segment needed replaced keys

**Found by** an independent test of the recovery tools. Three matcher keys had been replaced and deleted, and every store had lost one old segment. The plan recomputed it, could never get five signatures for it, and so could not be installed. No message said why.

**Cause.** Every recomputed result was required, also one that only restores the archive.

**Fix.** The plan marks the results of lost segments before that of its snapshot as optional if a key of their batches has been replaced. `install` omits those that lack signatures, and restores them if they have them.
`plan`, `sign` and `install` name the result, the matchers and the batch of the keys. The mark is part of the plan's digest.

**Cost.** Release 0.4.0 cannot read a plan with the mark.

**Tests.** `TestLostSegmentNeedsNoReplacedKey`. The reproduction on real processes passes.

## Still open

Nodes, clients and proofs verify a result with the keys of its own batch, so without five of those no valid certificate can be made. An omitted segment stays lost, and a plan that needs such a result for its state cannot be installed.
Letting later keys certify an earlier batch would change what every released client accepts, and was not tried. `TestRecentResultNeedsNoReplacedKey` is expected to fail.
