# Bug 927: an audit reported placeholders, and not the missing amendment

**Found by** an independent test of the operator's tools, on one archive.

**Symptom.** After a recovery and two replaced matcher keys, an audit without `--amendment` reported the placeholders as findings with "signature count is 1".

**Cause.** An audit learns a recovery from the newest snapshots, and dropped the error if their keys were unknown.

**Fix.** If there are findings and an unknown key has signed the newest snapshot, the first finding says so and names `--amendment`.

**Cost.** An audit with findings reads one more snapshot.

**Test.** `TestFindingsNameAKeyThatHidesTheArchivedAmendments`. It has the unknown key and another finding, and no recovery. The tester's archive was not audited again.
