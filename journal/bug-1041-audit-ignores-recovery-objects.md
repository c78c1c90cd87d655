# Bug 1041: the audit ignored the objects that only a recovery reads

**Found by** an independent test of the operator's tools.

**Symptom.** With every `inputs/*.certificate`, `inputs/*.finalization` or `amendments/*` of a store zeroed or deleted, its audit exited 0.

**Cause.** A replay reads none of them.

**Fix, in part.** In an audit of [one store](bug-1100-audit-of-old-archive-needs-every-store.md), a damaged certificate or amendment is a finding. That costs one small read per segment and amendment.

**Still open, with no attempt.** A finalization can only be verified against its block, which the replay does not expose. A missing object looks like one of 0.4.0, which archived none, and the archive does not record the release.

**Test.** `TestDamagedProofsOfARecoveryAreFindings` fails without the fix, and expects the failure for a finalization.
