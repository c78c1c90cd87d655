# Bug 989: matchers reported the wrong cause after a second loss

**Found by** the independent promise check, whose scenario `recover-matchers` waits for the documented status after each of two losses.

**Symptom.** After the second loss, the empty matchers reported `waiting for the latest certificate of the ledger nodes`, and not `the ledger has certified batch N`. They signed nothing, as they must.

**Cause.** Since the fix of bug 660, a node takes a recovery only from three matchers, and ignores the peers that hold it until then. Empty matchers cannot tell those peers from holders of an abandoned plan.

**Fix.** A recovery's last batch is certified whether or not its plan was abandoned. A matcher that is behind that batch, and ignores a ledger node for that recovery, now reports it, and says that it lacks the recovery.
The warning in its log says to keep the peer's data directory if the network has run since. At first only the manual changed.

**Cost.** None. The matcher ignores those peers as before.

**Test.** `TestEmptyMatcherReportsTheBatchOfAnUnadoptedRecovery`.
The unchanged scenario now gets past that wait, and passes in both reveal modes at 1,000 operations per second. See bug 1071 for 3,000.
