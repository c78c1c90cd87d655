# Bug 742: an abandoned plan's snapshot hid settled batches from audits

**Found by** an independent test of the operator's tools. A matcher with an abandoned plan uploaded its snapshot again. An export then exited 0 without a settled transfer, and an audit reported its batch as skipped.

**Cause.** The audit adopted a recovery from the newest snapshot alone, although a plan's snapshot is signed before it runs.

**Fix.** An audit or export fails, and names the object to remove, if the stores hold a batch that a recovery voids and no result that follows its placeholders. It shares the planner's check.

**Cost.** If a real recovery has voided an archived batch, those stores cannot be audited until its first batch is archived. The matcher still uploads the snapshot.

**Test.** `TestAbandonedPlanHidesNoArchivedBatch` in `internal/operator/audit`.
