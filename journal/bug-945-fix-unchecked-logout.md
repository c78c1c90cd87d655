# A FIX Logout ahead of the backlog was not checked

**Found by** reading, in an independent test of the fix of bug 870. Only a unit test has shown it.

**Cause.** With `--cancel-on-disconnect`, a Logout during the wait before resends was answered before any check. So one with a wrong CompID got no Reject, and a duplicate ended the session.

**Fix.** Its header is checked as that of any message, and its sequence number must be above that of the deferred request. It is not compared with the rest of the backlog, which may contain a sequence reset.

**Test.** `TestLogoutAheadOfTheBacklogIsChecked`.
