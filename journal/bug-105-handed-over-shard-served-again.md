# Bug 105: a node served a handed-over shard from records that lack it

**Found by** an independent check of clients' reads under faults.

**Symptom.** After an old host had lost its snapshots, `statement` exited 0 with 0 rows instead of 2.

**Cause.** Only the replay learned of a handover, from records without the shard's slice, and a download could overtake it. A history scan took such a record for a batch without events.

**Fix.** A start drops the shards that the last record of any volume lacks, before the replay or a download. A scan that meets a record without a queried slice fails.
The scrub checks each record's slices too, so a node in whose log 0.4.0 has left such a hole is not complete, and drops the shard.

**Wrong guess.** The error in the scan is not enough by itself: the index has no row for the missing slice, so a trader's query never reads that record.

**Cost.** One read per volume at a start.

**Tests.** `TestNodeWithoutSnapshotsDoesNotHostAHandedOverShardAgain`, `TestHistoryOfAHandedOverShardIsAnErrorOrComplete` and `TestShardWithAHoleInItsHistoryIsDropped` in `internal/ledger`. The reproduction on real processes passes.
