# Bug 124: an audit reported a fork while a node pruned

**Found by** an independent test of the recovery tools. 10 of 481 audits of a healthy network reported "two certified headers", of two different batches.

**Cause.** The audit read each log's first batch, and the scan read it again later. Records of different batches were then merged.

**Fix.** Each log must yield the expected batch. If it yields another, fails or ends, and its node has pruned that batch, the scan starts again from the new first batch. After five attempts that is an error, not a finding.

**Cost.** None for stopped nodes.

**Test.** `TestPruningDuringTheAuditIsNoFinding` in `internal/operator/audit`.
