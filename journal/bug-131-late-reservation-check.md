# Bug 131: a result was signed before the check of reservations

**Found by** a review of the journal. No input is known to violate the check, so the test changes the state directly.

**Cause.** A matcher signed the result of `ComputeResult`, and ran `Commit`, which checks that balances cover reservations, afterwards. A clearing bug there would have settled one batch and then stopped every matcher.

**Fix.** `ComputeResult` updates the orders and the balances, and so makes the check. `Commit` only completes the batch and frees memory. No result changes, so the fix applies under every rules version.

**Rejected.** A second computation of the reservations before the update would repeat most of its work, and check a copy instead of the state.

**First attempt.** Matchers ran both halves as one work item, which also put compaction before the signature. `TestFlowIsNormalTenBatchesAfterAFaultDuringAnOverload` then failed in 5 of 108 runs with seeds 1 to 18, against none before:
three by up to 5 ms, and two with a gateway still congested. The simulator draws a duration per work item, so one item fewer changes every later draw. Whether anything else contributed was not traced.

**Cost.** The update now precedes the signature, and overlaps the wait for the input's durability. In `BenchmarkApplyBatch/peak` on three cores of a busy host, the median was 29.5 ms to the result without it, and 32.3 ms with it and the compaction.

**Test.** `TestUncoveredReservationGivesNoResult`.
