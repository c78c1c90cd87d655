# Bug 1097: the copies that a `RevealRetry` requests used up the allowance

**Found by** an independent test of the fix of [bug 403](bug-403-unmatched-reveals.md).

**Symptom.** A trader committed 680 small envelopes through gateway 1 and a large one through gateway 0, and revealed all through gateway 1, which evicted the large reveal.
After the `RevealRetry` it resent all of them, oldest first, and the large one ended `unrevealed`.

**Cause.** The gateway recognized a copy only if the allowance had paid for the original. Reveals of its own envelopes were not recorded, nor were those that the unreserved bytes had paid for.

**Fix.** It records the commitment of every reveal that it forwards. They go into a slice, which becomes a set only in a batch that needs the matchers' admissions.

**Cost.** 32 bytes per forwarded reveal until its batch settles. The time was not measured.

**Tests.** `TestCopyOfAForwardedRevealTakesNoAllowance` fails without the fix, for both kinds of reveal. On real processes, the case failed before the fix and passed with it, in one run each.
