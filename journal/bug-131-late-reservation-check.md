# Bug 131: a result is signed before the check of reservations

**Found by** a review of the journal.

**Open.** No input is known to violate the check; the test changes the state directly. Signing after the commit would put the commit in the latency of every batch, and was not tried.

**Test.** Expected to fail: `TestUncoveredReservationGivesNoResult`.
