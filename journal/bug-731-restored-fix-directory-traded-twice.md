# A restored FIX directory traded a resent order twice

**Found by** an independent test of the clients and bridges. An order filled again when it was resent with PossDupFlag to a bridge that had started from a backup. The original was still in flight at that start, or the bridge's gateway lagged.

**Cause.** The bridge looked for openings that it had not requested only until it listened (bug 308).

**Fix.** It looks until every envelope from before the start has settled or expired. A resent order, replace or MassQuote that may be from before the start waits for that, because it can arrive before its original opens.
If the wait takes 20 s, the bridge treats the directory as an old copy, and refuses the request.

**Cost.** After any restart, such a resend and the messages behind it wait for up to 35 batches. Another client's order in those batches also causes refusals.

**Tests.** `TestResendWaitsForTheEnvelopesFromBeforeTheStart`, `TestOldCopyOfTheDirectoryRefusesResends`.
