# Bug 661: after a recovery, an absent node never learned new matcher keys

**Found by** an independent test of the recovery fixes. A ledger node and a gateway were off while five matchers' keys were replaced, and never became ready.

**Cause.** Since the fix of bug 632, every amendment after a recovery needed three matchers to send it, but the links to five needed those amendments.

**Fix.** One ledger node suffices if it has sent the same recoveries, because it then holds no amendment that they lost. A node announces a recovery to its peers when it adopts it. One matcher or gateway does not suffice: it could send the recovery and then a lost amendment.

**Still open.** A node that also lacks the recovery, such as an emptied one, needs three matchers for that (bug 660), or the recovery in `amendment_files`. The confirmations of later amendments cannot vouch for it, because an amendment's digest does not cover its predecessors. Taking it from siblings was rejected: they may hold an abandoned plan.

**Tests.** `TestAmendmentAfterARecoveryNeedsOneLedgerNodeThatHoldsTheRecovery` in `internal/node/governance`. `TestEmptyNodeLearnsAmendmentsAfterARecoveryWithTwoMatchers` is expected to fail.

**Considered, not built.** One ledger node that is past the resume batch cannot vouch for a recovery either, because such a node accepts a late install of an abandoned plan.
The certificate of the resume batch would be proof, because its header names the last placeholder. That needs a new message, and nodes that keep that certificate after pruning.

## A ledger node vouches for a recovery

**Fix.** A ledger node sets a flag in its updates while f + 1 connected matchers have sent it exactly its own recoveries. That is the evidence that the receiver would need, and ledger nodes do not lie.
A node with links to at most 2f matchers takes a recovery from such a sender, also in place of a lost amendment. A holder of an abandoned plan sets no flag. This needs no certificate and no stored state.

**Cost.** One byte per update from node protocol 4 on. A ledger node of 0.4.0 vouches for nothing.

**Tests.** `governance/history_test.go`. The expected failure ran only two matchers in all, which no node can tell from an abandoned plan.
Its replacement has the same name, requires a refusal in that state, and then starts a third matcher that only the siblings reach.

The reproduction with an emptied ledger node passes on real processes. Its first run showed that the `Gate` decoded updates without their extension, and so never opened: `TestGateOpensForAnUpdateWithAnExtension`.
