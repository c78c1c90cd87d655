# A FIX TestRequest waited behind a resent order

**Found by** reading, in an independent test of the wait before resends. An engine's TestRequest or ResendRequest got no answer for up to 35 batches, or longer in a stall.

**Cause.** Every message behind a waiting resend went into the backlog.

**Fix.** A valid one is answered on arrival. It stays in the backlog only to consume its sequence number in order.

**Cost.** During that wait, a Heartbeat does not show that the requests before its TestRequest were handled.

**Test.** `TestSessionRequestsAreAnsweredOnceDuringADeferral`.
