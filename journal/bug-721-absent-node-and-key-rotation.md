# Bug 721: an absent node never learned a rotation of matcher keys

**Found by** an independent test of the core. A gateway and a ledger node were stopped while five matchers' keys were replaced. They adopted one amendment, and never became ready.

**Cause.** Since the fix of bug 314, an amendment with a replaced signer needed three matchers to send it, but the links to three needed those amendments.

**Fix.** A node with links to fewer than five matchers, of which three might not be correct, also takes such an amendment from one ledger node with the same recoveries, as in bug 661.
A rule on the signatures alone cannot work, because any three previous keys may have confirmed a valid amendment.

**Cost.** Such a node, which includes one that is still connecting, relies on that ledger node not to forward what retired keys have signed. One of release 0.4.0 does not check that.

**Test.** `TestAbsentNodeLearnsARotationOfMatcherKeysFromALedgerNode` in `internal/node/governance`. `amendment submit` now refuses the original case's fourth replacement, so it was rerun with five keys, the last two signed by matchers 2 to 6.
