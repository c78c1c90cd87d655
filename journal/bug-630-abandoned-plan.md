# Bug 630: a rebuilt plan still voided the batches that it was rebuilt for

**Found by** an independent test of the recovery fixes. One matcher installed a plan that omitted a ledger directory. That node refused it, the operators planned again with it, and the new plan still voided batches 21 to 60, now without a refusal.

**Cause.** A matcher's install uploads the plan's snapshot. The next planner took it for a recovery that had happened, and install compared the log only with the new plan's last batch, a placeholder.

**Fix.** If no source shows a batch after an earlier recovery, and a log or a store has a settled batch that it voids, the planner fails and says how to abandon that plan. Install compares with the last batch that has a result. Ignoring such a recovery automatically was rejected: a network can have run under it without a trace, and its clients were then told that those batches had no effect. So the case that showed the bug now includes the removal of the snapshot that the error names.

**Cost.** The operators remove one object per store by hand.

**Tests.** `TestAbandonedPlanVoidsNoSettledBatch` and `TestAbandonedPlanVoidsNoBatchOfAnOmittedStore` in `internal/operator/recover`.
