# Bug 1081: after a restore, a claimed FIX order ended at the session's own replace

- **Found by** a review of bug 942, and confirmed by a unit test.
- **Symptom.** A cancel claims an order by its OrderID and fails, the session replaces that order, and the bridge starts from a copy that lacks the replace. The order was reported as Canceled, and the replacement traded without reports.
- **Cause.** `canAdopt` took a new ID below the OrderID for another client's. But the session did not choose a claimed order's ID, so its own IDs can be lower.
- **Fix.** A chain that was claimed or adopted before adopts any new ID.
- **Cost.** During a start, such a chain also follows another client's replace with a lower ID, as it does one with a higher ID.
- **Test.** `TestClaimedOrderFollowsAReplaceWithALowerIDThatTheDirectoryLacks`. Two restores in a row pass on real processes, but that run has only increasing IDs.
