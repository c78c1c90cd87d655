# Bug 611: an audit did not report a matcher's damaged records

**Found by** an independent test of the operator's tools. With zeroed records in a matcher's logs the audit exited 0. Since the fix of bug 123 that case failed, but without naming the damage, and damage that did not stop the replay still passed.

**Cause.** The reader skips damage and did not return it. `Log.Corruption` does not cover skipped records, which was a wrong first guess.

**Fix.** The scan reports damage that a later record proves to have been synced. It is a finding if a second scan agrees, because the matcher may be running. An archive range that a recovery has skipped whole is a finding too.

**Cost.** A damaged directory is scanned twice.

**Tests.** `TestDamagedMatcherLogIsAFinding` and `TestRangeOfSkippedBatchesIsAFinding` in `internal/operator/audit`.
