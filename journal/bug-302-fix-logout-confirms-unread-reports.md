# A FIX Logout confirmed reports that were never read

**Found by** an independent test of the bridges. An initiator sent a Logout while 200 fills waited in its socket, and closed at its logout timeout.
It had read 68, and the other 132 were not sent again after a logon with ResetSeqNumFlag. A TCP proxy had the same effect.

**Cause.** The acceptor took an orderly close after the logout handshake as proof that everything had been read. `shutdown(2)`, a proxy and a TLS
`close_notify` all look like that.

**Fix.** Only an answered TestRequest confirms reports. If reports were sent since the last one, the bridge sends a TestRequest before its Logout.
The first plan also trusted a Logout that answers the bridge's own. It cannot be told from one that a slow initiator sent by itself, as when both are stopped together.

**Cost.** An initiator that does not answer a TestRequest after its own Logout gets the reports of the last 5 s again after a reset, with PossResend and the same ExecID.

**Tests.** `TestLogoutConfirmsReportsOnlyThroughItsTestRequest`, and `TestSession/reset_after_a_logout_timeout` on real processes.

A review found two tests weaker than before. `TestBridge/fill_during_downtime` now checks each repeated ExecID, and that nothing is repeated after an answered TestRequest.
`TestShutdownWithoutAHeartbeatConfirmsNothing` restores the cases of an EOF and of a ResendRequest after a shutdown's Logout.
