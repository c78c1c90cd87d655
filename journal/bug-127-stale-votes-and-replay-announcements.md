# Bug 127: a damaged vote log could be trusted, and a replaying ledger node looked current

**Found by** an independent reading of the storage code. Both cases were then shown in tests, not on running processes.

**Cause.** With its header and live records damaged, a reused segment was read with the salt of its stale content, and a stale vote ended the gap. A ledger node announced its replay position, which a starting gateway takes for an upper bound.

**Fix.** A segment with a salvaged header ends with a gap, and is not appended to. A ledger node announces the end of its log, and no shard until it has replayed that far.

**Cost.** A matcher whose last segment has a damaged header abstains for a view or two.

**Test.** `TestStaleRecordsOfAReusedSegmentDoNotEndAGap` and `TestReplayingNodeAnnouncesNoBatchBeforeTheEndOfItsLog`.

## Damage to the last sync

**Cause.** Only a later record proves that earlier bytes were durable, so damage to the last sync looked like a torn write. The matcher then trusted a log without its newest votes, unless a peer showed one.

**Fix.** After each sync of the vote log, and before a vote is sent, the matcher syncs the position of the last record to `votes/synced.position`. A log that ends before it has a gap, so the matcher abstains. An absent or damaged marker proves nothing, as in a directory of 0.4.0, which ignores the file.

**Rejected.** A trailer in the log shares a sector with the records that it vouches for. A marker that is synced beside the log, not after it, would make every matcher abstain after a power loss. An unsynced one is lost in the power loss that may cause the damage.

**Cost.** A second sync per vote. With `workloads/smoke.json` at 5,000 operations/s on four CPUs of a loaded machine, the median of `sync_votes` was 2.2 ms instead of 1.6 ms in one pair of runs. In three alternating pairs, the median settlement was 139, 142 and 151 ms with the marker, and 142, 146 and 148 ms without.
The third run with it had one gap of 780 ms, and a p99 of 206 ms in the syncs of chunks. Peak load was not measured. A file-by-file copy of a running matcher can now make it abstain after a restore; a file-system snapshot cannot.

**Later.** A [second copy of the log](syncs-in-series.md) has replaced the marker. `TestDamagedSyncLeavesItsRecordsInTheOtherCopy` covers every sync, `TestDamagedLastSyncOfRelease050IsAGap` the marker, and `TestPowerLossDuringASyncIsNoGap` the opposite mistake.
