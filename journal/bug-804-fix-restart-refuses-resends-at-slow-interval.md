# A FIX restart refused every resend at a slow batch interval

**Found by** an independent test of the bridges. With batches of 1 s, every order that was resent after an ordinary restart was refused after 20 s.

**Cause.** The wait of bug 731 takes 35 batches, and its timeout was 20 s at any interval.

**Fix.** The 20 s count from when those batches are due.

**Cost.** The messages behind the resend wait longer: 35 s at an interval of 1 s.

**Still open.** If the batches take over 100 s, which is an interval above about 2.85 s, the order would be stale or nearly so after the wait. The bridge then refuses it, instead of holding the cancels behind it for minutes.

**Test.** `TestResendDeadlineCoversTheEarlierEnvelopes`. Its case of 5 s is expected to fail.

## The refusal took 20 s

That refusal came after a wait of 20 s, which could not change it, and which held the cancels behind it. It is now immediate. `TestResendIsRefusedAtOnceIfItWouldBeStaleAfterTheWait` shows it.

## Why no fix is possible for the refusal

A start cannot tell its directory from an old copy, whose successor may have sent the order in an envelope that stays valid for 35 batches. Until they have settled, nothing shows whether it exists, and placing the order could trade it twice.
After them the order is stale or within 20 s of that, and a stale order is refused too.

## Fixed by sessions

A start now [fences the earlier envelopes](fix-exchange-sessions.md) instead of waiting for their expiry, so it knows every earlier request after about two batches. No resend waits, and the session's deferral is deleted.

**Test.** `TestResendFromAfterARestartExecutesAtASlowInterval`, at an interval of 5 s. Since [bug 1020](bug-1020-restore-executes-a-rejected-order.md#fixed-after-060), a resend from before the restart is refused.
