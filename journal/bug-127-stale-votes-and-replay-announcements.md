# Bug 127: a damaged vote log could be trusted, and a replaying ledger node looked current

**Found by** an independent reading of the storage code. Both cases were then shown in tests, not on running processes.

**Cause.** With its header and live records damaged, a reused segment was read with the salt of its stale content, and a stale vote ended the gap. A ledger node announced its replay position, which a starting gateway takes for an upper bound.

**Fix.** A segment with a salvaged header ends with a gap, and is not appended to. A ledger node announces the end of its log, and no shard until it has replayed that far.

**Not changed.** Damage to only the last sync of a log still looks like a torn write. The peers' answers at the start cover it, as they cover a restored backup. `TestDamagedSyncIsReportedAsAGap` is expected to fail.

**Cost.** A matcher whose last segment has a damaged header abstains for a view or two.

**Test.** `TestStaleRecordsOfAReusedSegmentDoNotEndAGap` and `TestReplayingNodeAnnouncesNoBatchBeforeTheEndOfItsLog`.
