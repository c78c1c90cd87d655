# Bug 631: a recomputed segment was stored nowhere

**Found by** an independent test of the recovery fixes. With `retained_batches` set, a plan recomputed a segment that every store had lost, and `statement` failed for good after the recovery.

**Cause.** Install starts an empty pruning log at the newest snapshot, and uploaded no result.

**Fix.** A ledger node's install builds, seals and uploads each archived segment of its shards that has a recomputed batch and no intact copy. Starting the log earlier was rejected, because it does not help a surviving node that has pruned the segment.

**Cost.** Install reads those segments from each store.

**Tests.** `TestInstallRestoresARecomputedSegmentThatItPrunes` in `internal/operator/recover`.
