# Bug 110: a plan certified a second result from altered inputs

**Found by** an independent test of the recovery tools. One flipped bit in an archived envelope key removed a settled trade from a restored batch. A report that one matcher signed again gave a batch another header. Proofs from before and after the recovery both verified.

**Cause.** A replay verifies reports and chunks. Nothing covers envelope keys, and archived blocks carry no finalization. An audit compares with a certificate, but the planner took the first source's result.

**Fix.** A result from archived inputs waits until the hash chain leads from it to a certified header: one in a log, in any shard's archived results, in a snapshot, in an earlier recovery, or in `inputs/FIRST.certificate`, which matchers now upload for each segment. After a mismatch the planner prefers each other store in turn. A matcher's directory has finalized blocks, so only its keys need evidence: f + 1 matchers with the same keys, or no dissent and no malformed envelope.

**Rejected.** Archiving finalizations covers no keys. Comparing stores fails because one matcher can write to all. A certificate inside the segment would make matchers of 0.4.0 replace it as corrupt during an upgrade.

**Cost.** One more small object per 10 batches and store. The planner holds the unauthenticated results in memory. From an archive that 0.4.0 wrote, `--lost everything` ends at the last certified header, and names the batches that it leaves out. With fewer than f + 1 directories, a trader and the operator of the given matcher could still make a malformed envelope open in a batch for which no certificate survives.

**Tests.** `TestPlanCertifiesNoResultOfAlteredInputs`, `TestSnapshotsAuthenticateInputsWithoutCertificates` and `TestEnvelopeKeysOfADirectoryNeedEvidence` in `internal/operator/recover`.
