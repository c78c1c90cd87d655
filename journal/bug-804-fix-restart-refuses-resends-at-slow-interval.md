# A FIX restart refused every resend at a slow batch interval

**Found by** an independent test of the bridges. With batches of 1 s, every order that was resent after an ordinary restart was refused after 20 s.

**Cause.** The wait of bug 731 takes 35 batches, and its timeout was 20 s at any interval.

**Fix.** The 20 s count from when those batches are due.

**Cost.** The messages behind the resend wait longer: 35 s at an interval of 1 s.

**Still open.** If the batches take over 100 s, which is an interval above about 2.85 s, the order would be stale or nearly so after the wait. The bridge then refuses it after 20 s, as before, instead of holding the cancels behind it for minutes.

**Test.** `TestResendDeadlineCoversTheEarlierEnvelopes`. Its case of 5 s is expected to fail.
