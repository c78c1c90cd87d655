# Bug 123: an audit passed without checking what it was given

**Found by** an independent test of the recovery tools. The audit of a running matcher recomputed no result and exited 0. That of a ledger node that had handed over a shard ended there, missed later damage, and failed once that batch was pruned.

**Cause.** The audit read a matcher's inputs only when the ledger scan reached them, and excused a missing file. It stopped at the first batch that lacked any shard that a node ever had.

**Fix.** It recomputes each matcher first, keeps the headers, and starts again if the matcher deletes inputs meanwhile. No recomputed result, or a missing input of a batch that the matcher's blocks show to be settled, is a finding. The scan continues on the remaining shards, after it has summed the assets.

**Cost.** A matcher that is catching up, or that shares no batch with the given ledger nodes, now fails the audit. Describing a mismatch takes a second replay.

**Tests.** `TestMatcherMayDeleteItsInputsDuringTheScan`, `TestAuditThatRecomputesNothingHasAFinding` and `TestAuditContinuesAfterAHandover` in `internal/operator/audit`.
