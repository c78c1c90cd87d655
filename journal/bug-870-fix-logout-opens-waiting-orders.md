# A FIX Logout opened the waiting orders despite `--cancel-on-disconnect`

**Found by** reading the fix of bug 830. Orders that waited behind a resend were sent to the exchange when the Logout arrived, and could trade until their cancels followed.

**Cause.** A Logout ended the wait and handled the backlog. So did the next timer tick after the bridge's own Logout at a shutdown.

**Fix.** With that option, the session answers the Logout at once and handles no waiting message after either Logout. The answer's Text names the first unprocessed sequence number.

**Cost.** As after a lost connection, those messages get no answer until they are resent, and none after a sequence reset.

**Test.** `TestLogoutOpensNoWaitingOrderIfItCancelsEveryOrder`.
