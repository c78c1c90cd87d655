# Bug 122: a plan's digest depended on the order of the directories

**Found by** an independent test of the recovery tools. Seven orders of the same directories gave three digests, so operators could not sign one plan.

**Cause.** Each node stores an amendment with its own confirmations. The planner kept the first copy, and encoded it into the snapshot, whose manifest is in the digest.

**Fix.** The snapshot holds no confirmations, like any other. Its approvals come from the newest archived snapshot, or else are the lowest valid encoding in the directories, so an `--amendment` file with more signatures changes nothing either.

**Cost.** The digest differs from that of 0.4.0 for a network with amendments, so all operators plan with one release.

**Test.** `TestDigestIsIndependentOfTheCopiesOfAnAmendment` in `internal/operator/recover`.
