# Bug 988: the halt on an abandoned plan's snapshot named no object

**Found by** an independent test of the recovery tools. It is a regression from the fix of bug 970.

**Symptom.** The snapshot of an abandoned plan stayed in one store. Restarted matchers did not sign, and advised only `kiwara recover`.

**Cause.** A starting matcher takes any later certified snapshot as evidence that its log is old.

**Fix.** The halt stays, because the matcher cannot tell that the plan was abandoned. The status names the object, its store and the remedy, and docs/recovery.md describes the case.

**Test.** `TestEmptyMatchersDoNotRestartAnArchivedNetwork` requires the object's name. `TestSnapshotOfAnAbandonedPlanStopsNoMatcher` is expected to fail.
