# Bug 661: after a recovery, an absent node never learned new matcher keys

**Found by** an independent test of the recovery fixes. A ledger node and a gateway were off while five matchers' keys were replaced, and never became ready.

**Cause.** Since the fix of bug 632, every amendment after a recovery needed three matchers to send it, but the links to five needed those amendments.

**Fix.** One ledger node suffices if it has sent the same recoveries, because it then holds no amendment that they lost. A node announces a recovery to its peers when it adopts it. One matcher or gateway does not suffice: it could send the recovery and then a lost amendment.

**Still open.** A node that also lacks the recovery, such as an emptied one, needs three matchers for that (bug 660), or the recovery in `amendment_files`. The confirmations of later amendments cannot vouch for it, because an amendment's digest does not cover its predecessors. Taking it from siblings was rejected: they may hold an abandoned plan.

**Tests.** `TestAmendmentAfterARecoveryNeedsOneLedgerNodeThatHoldsTheRecovery` in `internal/node/governance`. `TestEmptyNodeLearnsAmendmentsAfterARecoveryWithTwoMatchers` is expected to fail.

**Considered, not built.** One ledger node that is past the resume batch cannot vouch for a recovery either, because such a node accepts a late install of an abandoned plan.
The certificate of the resume batch would be proof, because its header names the last placeholder. That needs a new message, and nodes that keep that certificate after pruning.
