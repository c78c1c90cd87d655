# Bug 1111: after a restore with a pending order, an open FIX order was reported as Rejected

- **Found by** an independent attempt to break the fix of bug 990.
- **Symptom.** The directory was copied while an order was pending. That order was refused, and its ClOrdID was reused after a reset. The restored bridge answered the second order's resend with the first one's status, so an engine that resubmits bought 14 lots instead of 7.
- **Cause.** The fix of 990 trusts the ClOrdID of an open order, and took a pending order for one.
- **Fix.** Only an order that has opened is trusted. The resend of a pending one gets the BusinessMessageReject of a possible duplicate.
- **Test.** `TestResendThatTheDirectoryMayLackDoesNotGetAnOlderOrdersStatus` fails without the fix.
