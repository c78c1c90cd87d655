# Bug 974: a sibling's unfenced takeover counted as fenced

**Found by** an independent test of the recovery tools.

**Symptom.** After `--lost ledger` during a move, added hosts sometimes wrote `taken-over` although no old host had fenced. A later plan then did without the old hosts' directories. No loss was shown.

**Cause.** A host ends its joining once a sibling reports a takeover, and that report did not say whether there were fences. Since the fix of bug 921, a takeover can lack them.

**Fix.** The report also lists the node's fenced takeovers. A host that follows a sibling writes `taken-over` only if a sibling's takeover is fenced, or it sees the fences itself.

**Cost.** One more list in a message of node protocol 4. After an unfenced takeover, a later plan always needs the old hosts' directories or their revocation; the race had sometimes skipped that check.

**Test.** `TestASiblingsTakeoverIsRecordedOnlyIfItWasFenced`.
