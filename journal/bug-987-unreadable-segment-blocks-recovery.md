# Bug 987: an unreadable segment blocked a recovery

**Found by** an independent test of the recovery tools. It is a regression from the fix of bug 971.

**Symptom.** `plan` and `install` failed on EIO from one old segment, although another store had an intact copy.

**Cause.** `CheckChain` returned the first read error of any store.

**Fix.** As for bug 986, it takes the header from another shard in the same store, so it still compares every store's chain.

If no shard in that store is readable at that batch, it suffices that another store has supplied the header. Every readable copy is still compared.

**Cost.** A copy that is unreadable only during the check is not compared; see bug 971. If no store supplies the batch, the read error remains.

**Tests.** `TestChainCheckPassesAnUnreadableSegment`, `TestUnreadableSegmentHidesNoSecondChain`, and `TestChainCheckPassesUnreadableSegmentsOfEveryShard`.
