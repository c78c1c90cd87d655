# Bug 1131: a keyed REST order was refused after an outage had ended

- **Found by** an independent attempt to break the fix of bug 1023, which caused it.
- **Symptom.** After cancel-alls had timed out in an outage, a keyed order got 503 after 5.6 s of its 30 s, in 6 of 9 rounds.
- **Cause.** Its wait for those cancels used up both its window and the 5 s for another.
- **Fix.** If the first attempt is refused, the 5 s start then. All 5 rounds then got 200.
- **Test.** A subtest of `TestKeyedOrderOfAnotherBridge` fails without the fix.
