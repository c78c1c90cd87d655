# Bug 609: `can-stop --wipe` approved deleting the only copies of inputs

**Found by** an independent test of the operator's tools. During a store's outage, three approved wipes lost batches 1 to 60, with no gap record.

**Cause.** The check compared only the matchers' batches.

**Fix.** It refuses while the matcher reports an archiving error, or has not archived through the newest stable snapshot of any matcher. For a silent matcher it asks that of the others. Another matcher's `archived_batch` does not excuse a spool, because a wiped matcher reports itself current. The fields are those of 0.4.0.

**Cost.** No archiving matcher is approved for a wipe while one of its stores is down, even if another store has the objects.

**Test.** `TestMatcherIsNotWipedBeforeItsInputsAreArchived`.
