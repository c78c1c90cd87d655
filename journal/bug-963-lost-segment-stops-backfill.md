# Bug 963: the backfill never passed a lost batch

**Found by** an independent test of the recovery tools. After a recovery with a lost segment, the three ledger keys were replaced one after another.
No new process copied a batch beyond that segment, so a transfer from after the recovery became unreadable.

**Cause.** The backfill fetched only the first 32 batches of the first gap, and a volume grew only at its end.

**Fix.** A second window of 32 batches cycles through all gaps, and moves on after 3 s without an answer. A batch that it obtains inside a gap starts a volume.
The first window never moves on, so a slow sibling still completes it. `held_batch` stays below the first gap.

**Cost.** Up to 64 fetches are pending instead of 32. Each interruption of a backfill by 3 s or more can add a volume. Passing a lost range takes 3 s per 32 batches.

**Test.** `TestBackfillPassesBatchesThatNoSiblingSupplies`. The reproduction on real processes waits for readiness, which bug 961 withholds. A copy that waits for `missing_count` instead passes.
