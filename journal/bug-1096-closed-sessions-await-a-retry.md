# Bug 1096: a gateway retained closed connections while no batch was cut

**Found by** an independent test of the fix of [bug 403](bug-403-unmatched-reveals.md).

**Symptom.** With three matchers paused, one trader repeatedly connected, sent a reveal for a future batch, and closed. The gateway's live heap grew from 85 to 93 MiB over 6,000 connections, without a bound.

**Cause.** That fix lists each session that has lost a held reveal, until the matchers answer or the batch settles. The list kept closed sessions.

**Fix.** Closed sessions are removed whenever the list has doubled. So it has at most twice the peak number of open ones for each unsettled batch, at a constant amortized cost.

**Tests.** `TestClosedSessionsDoNotAccumulateUntilARetry` fails without the fix. In one run on real processes, the live heap stayed at 83 to 84 MiB.
