# Bug 116: install left nodes that could not start

**Found by** an independent test of the recovery tools. `install` printed "can be started", and nothing settled: once because no node had stored a recomputed batch, and once because pruned nodes had lost every snapshot.

**Cause.** It only appended to a log, so a damaged record or a gap stayed. It removed the void snapshots without checking that one remained.

**Fix.** It repairs damaged records of recomputed batches, and backfills gaps up to the last one. For a pruned log it first restores the newest snapshot that will remain. If that is too old, it builds one from the archive. It checks that the log can be truncated, and only then writes anything.

**Cost.** An install on a pruned node restores its state once. Under a history with rules 1, a missing snapshot is rebuilt from batch 1.

**Tests.** `TestInstallStoresRecomputedBatchesInTheMiddleOfALog` and `TestInstallLeavesAPrunedLogASnapshot` in `internal/operator/recover`.
