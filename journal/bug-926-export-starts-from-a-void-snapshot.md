# Bug 926: an export from a skipped batch started at a void snapshot

**Found by** reading, in an independent test of the operator's tools.

**Symptom.** `audit --export --from` a batch that a recovery had skipped selected an archived snapshot that the recovery voids. The export takes its assets and instruments from that snapshot. A unit test shows the selection; no wrong row has been seen.

**Cause.** `splitRange` took every archived snapshot.

**Fix.** It omits those of skipped batches, except the recovery's own. There is no cost.

**Test.** `TestExportFromASkippedBatchUsesNoVoidSnapshot`.
