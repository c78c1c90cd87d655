# Bug 3006: a plan ignored the archive after key rotations that precede it

**Found by** an independent tester of 0.6.0. `recover plan --lost everything` restored batch 87 of 420, with three replaced keys in force again, and exited with 0.

**Cause.** The planner read amendments only from snapshots that the known keys verify, and took a signature of an unknown key for the end of its sources. Only the audit had the fix of bug 2030.

**Fix.** Both use `Reader.AdoptClaimedAmendments`. The planner fails if a later snapshot or the next result still gives `ErrReplacedKey`.

**Cost.** A copy with only some valid signatures now stops a plan until the operator removes it or omits its source.

**Test.** `checkPlanLearnsTheKey`, in `TestAuditLearnsAReplacedKeyFromTheArchive`.
