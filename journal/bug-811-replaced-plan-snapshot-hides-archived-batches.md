# Bug 811: a replaced plan's snapshot hid the batches of its replacement

**Found by** an independent test of the recovery tools; release 0.4.0 has it too. A plan was replaced by one with an earlier resume batch, and a matcher with the first plan uploaded its snapshot again.
An export then exited 0 without an archived transfer, and `--lost everything` voided it.

**Cause.** The check of bug 742 read only the batch after the plan's last. That was an unsigned placeholder of the replacement, so it did not count as a void result.

**Fix.** `CheckNoVoidResult` also searches each store's skipped batches for a result that follows a placeholder, which shows that the network has resumed under another plan.
Audits, exports, the planner and `install` share that check. The first three name the snapshot to remove.

**Rejected.** Counting every result in the skipped range would block a plan that ends at a gap in the archive, and voids the later segments on purpose.

**Cost.** Until a recovery's first batch is archived, those commands list each shard's segments, and read the certificates of those in its skipped range.
The search verifies no signature, because keys may have changed, so an altered store can cause a refusal. It needs the segment of the replacement's first result in some store, for some shard.
Archived inputs alone do not count, and the matcher still uploads the snapshot.

**Test.** `TestReplacedPlanVoidsNoBatchOfItsReplacement` in `internal/operator/recover`.

**Archived inputs, and the upload.** A matcher now uploads a recovery's snapshot only once a batch has settled under it, as ledger nodes do with its amendment. `install` has uploaded it before, so that costs nothing.
A matcher of 0.4.0 still uploads it, so the check also looks for another recovery's snapshot among the skipped batches, followed by archived inputs. It reads each snapshot in that range.
`TestMatcherUploadsThePlansSnapshotOnlyOnceABatchHasSettled` and `TestReplacedPlanVoidsNoArchivedInputsOfItsReplacement` show both.
