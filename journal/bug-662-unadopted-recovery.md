# Bug 662: a node that could not yet adopt a recovery served void fills

**Found by** an independent test of the recovery fixes. A ledger node that had missed a recovery started while five matchers were down. It took a sibling's snapshot, appended after its void records, and listed a void fill.

**Cause.** It needed three matchers to adopt the recovery, but meanwhile worked with the peers that had it.

**Fix.** The relay passes the core no message of a peer that has sent a recovery which this node has not adopted. The node therefore answers no recovered gateway and appends nothing until three matchers have sent the recovery.

**Rejected.** Withholding the batches that an offered recovery would void lets one holder of an abandoned plan stop reads. A peer that is ignored silences only itself.

**Cost.** That node is unavailable until it reaches three matchers.

**Tests.** `TestCoreGetsNoMessageOfAPeerWithAnUnadoptedRecovery` and `TestCoreWithALostAmendmentGetsNoMessageOfARecoveredPeer` in `internal/node/governance`.
