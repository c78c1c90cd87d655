# A waiting FIX resend delayed cancel on disconnect

**Found by** an independent test of the bridges. With `--cancel-on-disconnect`, an order traded 3 s after a disconnect that came while a resent order waited.

**Cause.** That of bug 801: the session did not read during the wait.

**Fix.** The session keeps reading. A disconnect or a Logout ends the wait. The resend is refused, and the messages behind it are handled, so that no cancel among them is lost.

**Cost.** As after the timeout, the bridge then treats its directory as an old copy. It refuses every resend from before the start, and for 7 days every order with PossResend.

**Tests.** `TestDisconnectEndsADeferral`, `TestLogoutEndsADeferral`.
