# A FIX resend traded twice if the engine's clock was ahead

**Found by** an independent test of the bridges. A bridge started from a backup while an order was in flight. The engine's clock was 3 s ahead, and its resend traded again.

**Cause.** The clock offset was SendingTime minus the time after the wait of bug 731. The wait cancelled the offset, so the original seemed to be from after the start.

**Fix.** The session records when it reads each message, and the offset uses that time.

**Test.** `TestDeferredResendIsDatedByItsArrival`.
