# Bugs 830 and 831: the FIX messages that waited behind a resend, at the end of a connection

**Found by** an independent attempt to break the fix of bugs 801 and 803, which had caused both. Neither was released.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 830 | With `--cancel-on-disconnect`, orders that had waited opened after the disconnect, and 123 traded | The session handled its whole backlog before the disconnect's cancels | With that option it handles none of it, and consumes no sequence number | `TestDisconnectOpensNoWaitingOrderIfItCancelsEveryOrder` |
| 831 | A heartbeat timeout dropped a waiting cancel, and its order traded | Only a read error, a Logout or the size bound ended the wait | Every end of the session does | `TestHeartbeatTimeoutEndsADeferral` |

A Logout still opened the waiting orders, which is [bug 870](bug-870-fix-logout-opens-waiting-orders.md).
