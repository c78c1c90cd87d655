# Bug 706: an installation failed halfway on an unreadable log

**Found by** reading. With `retained_batches`, `recover install` stored the plan's amendments, and then failed with "cannot prune the batches before 1: the log had read errors".

**Cause.** A log with read errors looks shorter than it is, or empty. The checks before the first write took it at that length, so they also could not see a settled batch that the plan voids.

**Fix.** `install` refuses a log with read errors before it writes.

**Cost.** A ledger node whose read errors last needs an empty directory, or a copy with zeros for the unreadable sectors.

**Test.** `TestInstallChangesNothingInAnUnreadableLog` in `internal/operator/recover`.

**A related lead, 705, is not a bug.** `recover` opens logs without `FindPlaceholder`, so it reads void records as they are stored. It needs that to find them. It copies none: the planner and the installer take a skipped batch from the recovery
before they ask a log, and the planner verifies each certificate. `TestRecoveryCopiesNoVoidRecord` passed without any change.
