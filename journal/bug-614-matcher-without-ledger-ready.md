# Bug 614: a matcher without the ledger reported ready

**Found by** an independent test of the operator's tools. Two matchers behind a firewall reported no cut, and `can-stop` approved a stop that halted the network.

**Cause.** Backpressure holds back reports beyond the watermark, and readiness ignored the watermark.

**Fix.** A matcher is not ready once the finalized cuts prove its watermark more than two batches stale. `can-stop` also refuses to stop a replica without which fewer than five matchers reach a majority of a shard.

**Cost.** The loss shows after `max_unsettled_batches` + 3 batches.

**Test.** `TestMatcherWithoutTheLedgerIsNotReady` and `TestReplicaIsNotStoppedWhileMatchersNeedItsLinks`.
