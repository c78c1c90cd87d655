# Bug 989: the manual gave the wrong symptom for a second loss of the matchers

**Found by** the independent promise check, whose scenario `recover-matchers` waits for the documented status after each of two losses.

**Symptom.** After the second loss, the empty matchers reported `waiting for the latest certificate of the ledger nodes`, and not `the ledger has certified batch N`. They signed nothing, as they must.

**Cause.** Since the fix of bug 660, a node takes a recovery only from three matchers, and ignores the peers that hold it until then. Empty matchers cannot tell those peers from holders of an abandoned plan.

**Fix.** Only the manual changed: it names this status too. The warning in the matchers' logs still suggests an abandoned plan as one cause.

**Test.** None. The unchanged scenario still fails at that wait.
