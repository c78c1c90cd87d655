# Bug 926: an export from a skipped batch started at a void snapshot

**Found by** reading, in an independent test of the operator's tools.

**Symptom.** `audit --export --from` a batch that a recovery had skipped selected an archived snapshot that the recovery voids. It was shown only in a unit test.

**Cause.** `splitRange` took every archived snapshot.

**Fix.** It omits those of skipped batches, except the recovery's own. There is no cost.

**Test.** `TestExportFromASkippedBatchUsesNoVoidSnapshot`.
