# Bug 1070: an audit passed an archive of two chains

**Found by** an independent test of the recovery tools, which saw `verified 560 of 560` beside other findings after bug 971.

**Symptom.** If two chains met at an archived snapshot, and each had its own inputs, the audit had no finding at all. An export listed the rows of both chains wherever they met.

**Cause.** The audit splits its range at the snapshots, and checked the hash chain only inside each part. The export checked no chain. Neither compared the results with a recovery's amendment.

**Fix.** Each part starts from the header before it. The result before a recovery must be the one that its amendment names, and the next must follow it. The export uses the same check.

**Cost.** One more header read per archived snapshot.

**Tests.** `TestArchiveOfTwoChainsIsAFinding` and `TestResultThatARecoveryDidNotRestoreBreaksTheChain`.
