# Bug 1502: a plan does not continue from a snapshot in a matcher's directory

**Open.**

**Symptom.** A network has three ledger nodes, no archive and a snapshot every 50 batches. One node stops at batch 48. At batch 71 every node stops, and the other two lose their disks.
All seven matchers have the certified snapshot of batch 50 and the inputs after it, so only the records of batches 49 and 50 are on no disk.
`recover plan --lost ledger` refuses. `--lost everything` restores batch 48, prints `MISSING: batch 49 and every later one`, and so voids batches 49 to 71, which clients saw settle.
With an archive, the same faults ended in a `--lost ledger` plan that lost nothing.

**Cause.** `continueFromLaterSnapshot` and `writeBaseSnapshot` read only the stores and the spools. The snapshot from which a directory's replay starts is not a candidate.

**Likely fix, not tried.** Offer each directory's oldest certified snapshot as a base too. That makes `--lost ledger` succeed with lost records where it now refuses, on ledger nodes without stores.
Their install, readiness, later moves and `can-stop --wipe` with a permanent gap need tests first.

**Reproduction.** The steps above, on real processes, once. There is no test.
