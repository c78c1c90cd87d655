# Bug 986: an unreadable segment stopped uploads

**Found by** an independent test of the recovery tools. It is a regression from the fix of bug 971.

**Symptom.** While reads of a shard's newest segment failed with EIO, that store received no later segment of the shard.

**Cause.** The check of the hash chain returned the read error of the previous segment.

**Fix.** The check then takes that batch's header from another shard in the same store. Ignoring the error would let a second chain extend the first. It costs up to one more read per shard after a failed read.

If no shard in that store is readable at that batch, another store's copy decides.

If no shard of any store is readable at that batch, the upload at first waited, because nothing shows which chain the archive holds. It now proceeds.
Waiting left every later batch without an archived copy after one fault. Proceeding replaces no object, a second chain needs backups of every node, and a plan still checks each boundary and fails while it is unreadable.

**Wrong guess.** The next summary also needs the unreadable segment, but a failed summary is skipped with a warning, and stops no upload.

**Limit, by reading.** If two chains diverge inside the unreadable segment and the substitute holds the second, the upload is not refused. That needs bug 922 first.

**Tests.** `TestUploadPassesAnUnreadableSegment`, `TestUploadPassesUnreadableSegmentsOfEveryShard`, `TestUnreadableSegmentHidesNoSecondChain` and `TestAnotherStoreShowsASecondChainBehindUnreadableSegments`.
`TestUploadPassesASegmentThatIsUnreadableInEveryStore` covers the last case.
