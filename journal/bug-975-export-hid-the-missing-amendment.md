# Bug 975: an export did not name the missing amendment

**Found by** an independent test of the recovery tools.

**Symptom.** After a recovery and two replaced matcher keys, `audit --export` without `--amendment` failed with only "signature count is 1".

**Cause.** The fix of bug 927 covered only the audit's findings.

**Fix.** A failed export makes the same check of the newest snapshot's keys, and names `--amendment`.

**Cost.** A failed export reads one more snapshot.

**Test.** `TestFindingsNameAKeyThatHidesTheArchivedAmendments`.
