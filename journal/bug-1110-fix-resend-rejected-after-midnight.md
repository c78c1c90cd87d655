# Bug 1110: a resent FIX day order from just after midnight was rejected

- **Found by** an independent attempt to break the fix of bug 1080, which caused it.
- **Symptom.** An order that was first sent at 00:00:03, during a restart of the bridge, got `invalid_time` if its TransactTime was before midnight, or if the engine's clock was 6 s behind.
- **Cause.** The day came from the time that duplicate detection uses, which errs early on purpose.
- **Fix.** It comes from the arrival, less the time between OrigSendingTime and SendingTime. With PossResend, TransactTime takes the place of OrigSendingTime.
- **Test.** `TestDayOrderEndsWithTheDayOfItsFirstTransmission` fails without the fix.
