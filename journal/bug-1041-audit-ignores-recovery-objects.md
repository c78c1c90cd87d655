# Bug 1041: the audit ignored the objects that only a recovery reads

**Found by** an independent test of the operator's tools.

**Symptom.** With every `inputs/*.certificate`, `inputs/*.finalization` or `amendments/*` of a store zeroed or deleted, its audit exited 0.

**Cause.** A replay reads none of them.

**Fix, in part.** In an audit of [one store](bug-1100-audit-of-old-archive-needs-every-store.md), a damaged certificate or amendment is a finding. That costs one small read per segment and amendment.

**What that left.** A finalization can only be verified against its block, which the replay does not expose. A missing object looks like one of 0.4.0, which archived none, and the archive does not record the release.

## The rest

**Fix.** The audit verifies each finalization against the last block of its segment, which the object's first frame holds, so it needs no replay. A missing object is a finding wherever its writer is known to write every one:
under rules 5, or after a certificate object in the new list format. An amendment in force is required from rules 4, which no release without `amendments/` can run.

**Wrong guess.** That every object can be required from the first archived certificate on. Release 0.5.0 uploads no certificate for a segment that it replays after a restart, or when the archive is switched on, so healthy archives have such holes.
A matcher now uploads an empty list in that case, and keeps its logs until a segment's proofs are stored or spooled, as for the segment itself.

**Limit.** In the part of an archive that 0.5.0 or earlier wrote, a deleted certificate leaves the same store as a restart of the archiving matchers, so no audit can report one without the other. Any later certificate or result authenticates those batches.

**Tests.** `TestDamagedProofsOfARecoveryAreFindings` and `TestMissingProofsOfARecoveryAreFindings` fail without the fix. `TestArchiveThatIsSwitchedOnHasEveryProof` and `TestProofsOfEarlierReleasesMayBeMissing` show that healthy archives pass.
