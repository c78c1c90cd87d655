# Bug 1741: the audit of data directories stops at a gap

**Symptom.** After a recovery with lost records ([1740](bug-1740-second-plan-stops-at-lost-records.md)), no later batch of a network without an archive could be audited.

**Cause.** `history.ScanEntries` ended at a gap, and the audit closed that log.

**Fix.** The scan continues after the gap, which stays a finding. While another log has the batches, the audit keeps its state, and reads the first log again after the gap.
If none has them, it continues as for pruned logs: certificates, the hash chain, Merkle paths, zero sums and the matcher's recomputation, but no replay of balances.
Continuing only after the gaps that `recover install` records was the alternative. That record is unsigned, and damage after a backfilled gap would still go unread.

**Test.** `TestAuditContinuesAfterAGap`. On real processes, after the loss of batches 1 to 60, the audit verified the 108 later ones and recomputed 48.

The other half of 1741, a replacement key's readiness, stays a [known issue](../README.md#known-issues), with the expected failure `TestSuccessorIsReadyAfterARecordedLossWhileASiblingIsDown`.
It has no small fix. The successor starts with an empty directory, so it lacks the file `lost-batches`, and neither the recovery amendment nor an inventory names the lost range.
Ignoring a silent sibling instead would let an operator delete a batch's last copy, which `TestRetiredProcessRepairsDamageThatIsFoundAfterItsExit` forbids.
