# Bug 112: a repair hid most of the archive

**Found by** an independent test of the recovery tools. While the replicas repaired a shard, a plan restored batch 8 although segments up to batch 128 were intact, and `audit --export` exited 0 without a trade.

**Cause.** `findArchivedBatch` listed the segments only if `progress` was missing. A repair rewrites `progress` from the first segment.

**Fix.** It always lists, and returns the later of `progress` and the last segment. Stopping at the first missing segment would hide the rest in the very case that a repair is for; a missing segment is now an error or a finding when it is read. The planner recomputes the batches of a segment that every store has lost, because an empty ledger node needs them, and names the first that it cannot.

**Cost.** A plan, an install and an audit list each shard's directory in each store.

**Tests.** `TestRestartedProgressHidesNoSegment` and `TestPlanRecomputesASegmentThatEveryStoreHasLost` in `internal/operator/recover`.
