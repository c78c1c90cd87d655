# Bug 1098: a small reveal took 127 bytes of a limited allowance

**Found by** an independent test of the fix of [bug 403](bug-403-unmatched-reveals.md).

**Symptom.** With an allowance of about 20 KB, 74 of a failover's 440 envelopes of one order ended `unrevealed`. All were applied before that fix.

**Cause.** To bound the set of forwarded commitments, it charged each reveal at least 127 bytes. These had about 42.

**Fix.** A reveal is charged its size again.

**Cost.** The set is still bounded by `gateway_reveal_bytes`, but at one entry per 31 bytes: about 2 million for a batch by default, if admitted traders fill it with empty reveals.

**Tests.** `TestSmallRevealsTakeOnlyTheirSizeFromTheAllowance` fails without the fix. The fix of bug 1095 removes the limit that the original case relied on, so a copy of it used admitted envelopes.
On real processes, in one run each, that copy lost 74 of 440 envelopes before the fix and none with it.
