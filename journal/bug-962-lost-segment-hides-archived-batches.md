# Bug 962: one lost segment hid the archived batches around it

**Found by** an independent test of the recovery tools. The only store had lost one segment of 40 batches. After `--lost everything`, 220 of 360 batches were unreadable.

**Cause.** The fix of bug 745 started an empty log that is not pruned at the newest snapshot, and left all earlier batches to the backfill from siblings, which had the same gap.

**Fix.** `install` fills the gaps of such a log with every batch that the stores or the plan have.

**Cost.** It reads the whole archive of its shards, as it does without a lost segment. It also fills a surviving log's unfinished backfill.

**Test.** `TestInstallationOmitsOnlyTheLostSegment`. The reproduction on real processes passes.
