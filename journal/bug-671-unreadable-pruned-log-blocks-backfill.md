# Bug 671: an unreadable pruned log blocked backfill and pruning

**Found by** an independent attempt to break the fix of bug 650, which caused it. A pruned ledger node that started while its log gave EIO became ready, but never backfilled or pruned.

**Cause.** The unread volume ended at the start of an index block, so the gap began in pruned batches. The backfiller dropped those as they arrived. Only pruning closed such a gap, and after read errors pruning waits until no gap is left.

**Fix.** The backfiller keeps and stores the pruned batches of a gap.

**Rejected.** Starting a volume at the first retained batch: the next start would ignore the unread volume, which may hold the only copy of a batch.

**Cost.** The node fetches up to 256 pruned batches again.

**Test.** `TestBackfillClosesAGapThatStartsInPrunedBatches`.
