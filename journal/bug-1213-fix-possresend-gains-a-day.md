# Bug 1213: a FIX day order with PossResend lasted another day

- **Found by** an independent review of 0.5.0, in a unit test.
- **Symptom.** A day order from before midnight was resent after it, with PossResend and OrigSendingTime but no TransactTime. It expired 24 hours late.
- **Cause.** The fix of [bug 1110](bug-1110-fix-resend-rejected-after-midnight.md) let TransactTime replace OrigSendingTime under PossResend, also if it was absent. A renewed TransactTime had the same effect.
- **Fix.** Under PossResend either time may have been renewed, so the earlier one dates the request. New orders, replaces and quotes share that code.
- **Rejected.** Falling back to OrigSendingTime only without a TransactTime leaves the case of the renewed TransactTime.
- **Test.** `TestPossResendIsDatedByItsEarlierTime` fails without the fix.
