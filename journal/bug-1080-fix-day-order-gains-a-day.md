# Bug 1080: a FIX day order that was resent after midnight lasted another day

- **Found by** an independent test across midnight UTC, as a lead.
- **Symptom.** The bridge was down at midnight. A day order from the last seconds of the day arrived as a resend, opened, and stayed open for 24 hours.
- **Cause.** The expiry came from the time at which the bridge handled the message.
- **Fix.** It comes from the first transmission of a resent request, and otherwise from the arrival, which precedes any wait behind a resend. Such an order is then rejected with `invalid_time`.
- **Not a bug.** The same test saw day orders that were in flight at midnight rejected with `invalid_time`. Their day has ended, and moving them to the next would be this bug. The manual now says so.
- **Cost.** It caused [bug 1110](bug-1110-fix-resend-rejected-after-midnight.md).
- **Test.** `TestDayOrderEndsWithTheDayOfItsFirstTransmission`. On real processes with shifted clocks, the order from before midnight is rejected, and one from a second after it opens.
