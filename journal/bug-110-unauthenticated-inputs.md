# Bug 110: a plan certified a second result from altered inputs

**Found by** an independent test of the recovery tools. One flipped bit in an archived envelope key removed a settled trade from a restored batch. A report that one matcher signed again gave a batch another header. Proofs from before and after the recovery both verified.

**Cause.** A replay verifies reports and chunks. Nothing covers envelope keys, and archived blocks carry no finalization. An audit compares with a certificate, but the planner took the first source's result.

**Fix.** A result from archived inputs waits until the hash chain leads from it to a certified header: one in a log, in any shard's archived results, in a snapshot, in an earlier recovery, or in `inputs/FIRST.certificate`, which matchers now upload for each segment. After a mismatch the planner prefers each other store in turn. A matcher's directory has finalized blocks, so only its keys need evidence: f + 1 matchers with the same keys, or no dissent and no malformed envelope.

**Rejected.** Archiving finalizations covers no keys. Comparing stores fails because one matcher can write to all. A certificate inside the segment would make matchers of 0.4.0 replace it as corrupt during an upgrade.

**Cost.** One more small object per 10 batches and store. The planner holds the unauthenticated results in memory. From an archive that 0.4.0 wrote, `--lost everything` ends at the last certified header, and names the batches that it leaves out. With fewer than f + 1 directories, a trader and the operator of the given matcher could still make a malformed envelope open in a batch for which no certificate survives.

**Tests.** `TestPlanCertifiesNoResultOfAlteredInputs`, `TestSnapshotsAuthenticateInputsWithoutCertificates` and `TestEnvelopeKeysOfADirectoryNeedEvidence` in `internal/operator/recover`.

**Amendments.** No result covers the live amendments in its blocks, so a store could still add a signed but unsubmitted one, or remove a pending one. Matchers now upload `inputs/FIRST.finalization`, the consensus finalization of a segment's last block.
The planner adopts amendments only from blocks that it covers, and uses a segment's certificate only if its blocks are covered. An added amendment fails the plan by name, unless another store is intact. A removed one ends the plan before its segment.
Whoever deletes the last inputs still hides their amendments with them. The report then names the batch after which the archive shows none. Archiving each amendment's confirmations was rejected, because that cannot show a removal.

**Keys.** A directory's envelope keys now always need f + 1 matchers, or a certificate of that batch.

**Their cost.** Another small object per 10 batches and store. Under escrow, `--lost ledger` needs three directories instead of one. So that a refusal loses nothing, the operators can vouch for what has no evidence, with `--accept-amendment` for an archive of 0.4.0 and `--trust-envelope-keys` if fewer directories survive.
`TestPlanAdoptsNoAmendmentThatAStoreHasAdded`, `TestPlanKeepsAPendingAmendmentOrEndsBeforeIt` and `TestEnvelopeKeysOfADirectoryNeedEvidence` show both.
