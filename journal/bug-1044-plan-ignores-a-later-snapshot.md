# Bug 1044: a plan ignores a snapshot beyond the archived results

**Found by** an independent test of the recovery tools. The archive was switched on in a running network, and the ledger's disks were lost while the old results were still being uploaded.
`--lost everything` restored batch 40 or 120 of about 1,800, although the stores had a current certified snapshot. The plan printed `MISSING`.

**Cause.** `collectResults` starts at the newest snapshot within the archived results, and ends at the first batch that no source has.

**Status.** Open.

**Test.** `TestPlanStartsFromASnapshotBeyondTheArchivedResults` is expected to fail.
