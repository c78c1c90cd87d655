# Bug 1021: after a restore from before a reset, an open FIX order was reported as Rejected

An independent test of the clients found it while the rest of bug 990 was being fixed. The copy still held the reused ClOrdID as in use, so the resend got the earlier order's status, and an engine that submitted it again bought 14 lots instead of 7.

That fix covers it: see [its entry](bug-990-fix-restore-rejects-open-order.md) and `TestResendThatTheDirectoryMayLackDoesNotGetAnOlderOrdersStatus`. The tester's script now buys 7 lots.
