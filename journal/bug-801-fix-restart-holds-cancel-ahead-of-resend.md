# A waiting FIX resend held the requests before it

**Found by** an independent test of the bridges. After a restart, a cancel that preceded a resent order left the bridge 7 s late, and its order traded. Reports and heartbeats stopped too.

**Cause.** The wait of bug 731 slept on the session's goroutine, before the round was flushed.

**Fix.** The session asks the application whether to defer a request, and asks again on each tick. Meanwhile it flushes, sends reports and heartbeats, and reads the later messages into a backlog.

**Cost.** The backlog takes up to 64 MiB. Beyond that the resend is refused. The messages behind the resend still wait, TestRequests and ResendRequests included.

**Test.** `TestSessionRunsWhileARequestIsDeferred`.
