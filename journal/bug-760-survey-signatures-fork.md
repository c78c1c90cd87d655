# Bug 760: the fix of bug 720 let restored matchers fork

**Found by** an independent attempt to break that fix, and separately by a rerun of the reproductions of bug 107. It was never released.

**Symptom.** The matchers were restored from a backup, one replica lagged, one was empty or could not read the end of its log, and the intact one started last. The network ran on from the backup, and lost a confirmed transfer.

**Cause.** The fix assumed that a second signature on a certified result is harmless. But a ledger node takes certificates from f + 1 matchers as proof of the network's latest batch, so the empty node became a witness.

**Fix and test.** See the end of [bug 720](bug-720-uneven-ledger-logs-halt-restart.md).

**An alternative that was not kept.** Matchers sign nothing during the survey and serve unsigned slices, and a ledger node copies the certificates from its longer log. It passed both bugs' reproductions, but its unit test also passed without it.

**Cost.** With one replica dead and an unreadable page in the recent log of another, a restart of every node waits until either is repaired. It had resumed only through this bug.
