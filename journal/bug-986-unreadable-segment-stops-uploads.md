# Bug 986: an unreadable segment stopped uploads

**Found by** an independent test of the recovery tools. It is a regression from the fix of bug 971.

**Symptom.** While reads of a shard's newest segment failed with EIO, that store received no later segment of the shard.

**Cause.** The check of the hash chain returned the read error of the previous segment.

**Fix.** The check then takes that batch's header from another shard in the same store. Ignoring the error would let a second chain extend the first. It costs up to one more read per shard after a failed read.

**Still open.** The upload waits if no shard in that store is readable at that batch. By reading, the next summary also needs the unreadable segment.

**Tests.** `TestUploadPassesAnUnreadableSegment`, `TestUnreadableSegmentHidesNoSecondChain`, and the expected failure `TestUploadPassesUnreadableSegmentsOfEveryShard`.

**Limits, by reading.** `uploadSummary` still needs the unreadable segment, so the shard can stop again at its next summary.
An upload is not refused if two chains diverge inside the unreadable segment, and the other shard already holds the second chain.
