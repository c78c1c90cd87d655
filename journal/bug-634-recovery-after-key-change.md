# Bug 634: the planner missed a recovery after a key change

**Found by** an independent test of the recovery fixes. From the archive alone, a plan restored batch 95 of about 55,030 and omitted an earlier recovery.

**Cause.** The planner tried the snapshots once, before it had adopted a matcher's new key from the blocks, so it fell back on an old one.

**Fix.** It tries them again while it finds amendments. It also compares the snapshot's amendments with those of the other sources, because a lost amendment with the recovery's sequence number hid the recovery too.

**Cost.** One more restored snapshot in that case.

**Tests.** `TestPlanFindsARecoveryAfterAKeyChange` and `TestPlanRefusesAnAmendmentThatARecoveryHasLost` in `internal/operator/recover`.
