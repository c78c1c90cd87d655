# Bug 988: the halt on an abandoned plan's snapshot named no object

**Found by** an independent test of the recovery tools. It is a regression from the fix of bug 970.

**Symptom.** The snapshot of an abandoned plan stayed in one store. Restarted matchers did not sign, and advised only `kiwara recover`.

**Cause.** A starting matcher takes any later certified snapshot as evidence that its log is old.

**Fix.** The halt stays, because the matcher cannot tell that the plan was abandoned. The status names the object, its store and the remedy, and docs/recovery.md describes the case.

**Test.** `TestEmptyMatchersDoNotRestartAnArchivedNetwork` requires the object's name.

## The installation uploads no snapshot

**Cause.** A snapshot in a store means "the network has reached this batch", and `install` wrote one before that was true.

**Fix.** `install` writes no snapshot to the stores. A matcher with stores uploads it at its first maintenance after a batch has settled under the plan, whatever the stride. That path existed for matchers whose object had been removed.

**Rejected.** Keeping the upload, and making the search skip a recovery's snapshot. That cures only the halt: an abandoned plan would still fail audits and new plans until somebody removed the object.

**Cost.** Between the first settled batch and that upload, the stores do not show the recovery. If every disk is lost again in that time, the next plan needs the first one's `amendment.json` as `--amendment`, which the manual already requires its signers to check.

**Two plans.** The snapshot also kept a node from getting a second plan by mistake (bug 113). A marker that only `kiwara recover` reads now does that. A plan lists the markers that existed when it was built, and `install` refuses it for any other. So a plan that replaces an abandoned one needs no cleanup, and the abandoned one is refused from then on.

**Tests.** `TestSnapshotOfAnAbandonedPlanStopsNoMatcher` and `TestAbandonedPlanLeavesOnlyItsMarkerInTheStores` fail without the fix. The tests of a snapshot that an earlier release has uploaded now write it themselves.

## A later plan omitted the recovery

**Found by** an independent audit of 0.6.0: in the time described under "Cost", only a warning and the signers' reading kept a second plan from reusing batch numbers.

**Fix.** The marker precedes every start under a plan. The planner now fails on one whose recovery it lacks, until it gets that recovery as `--amendment`, or the marker as `--abandoned-plan`.

**Cost.** Replacing an abandoned plan takes one more flag. Without an archive there is no marker, so a plan from backups that precede a recovery still omits it.

**Test.** `TestPlanOmitsNoEarlierRecovery`.
