# Bug 131: a result was signed before the check of reservations

**Found by** a review of the journal. No input is known to violate the check, so the test changes the state directly.

**Cause.** A matcher signed the result of `ComputeResult`, and ran `Commit`, which checks that balances cover reservations, afterwards. A clearing bug there would have settled one batch and then stopped every matcher.

**Fix.** A matcher calls `ApplyBatch`, which returns no result unless the commit succeeds. The two halves are no longer exported. No result changes, so the fix applies under every rules version.

**Rejected.** A second computation of the reservations before the commit would repeat most of its work, and check a copy instead of the state.

**Cost.** The commit now precedes the signature, and overlaps the wait for the input's durability. In `BenchmarkApplyBatch/peak` on three cores of a busy host, the median was 29.5 ms without it and 32.3 ms with it.
The stage `clear` includes it, and matchers no longer report a stage `commit`.

**Test.** `TestUncoveredReservationGivesNoResult`, which now calls `ApplyBatch`. It showed the bug through `ComputeResult`, which no other package can call any more.
