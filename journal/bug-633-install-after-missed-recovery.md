# Bug 633: install kept the void state of a missed recovery

**Found by** an independent test of the recovery fixes. A ledger node was off during one recovery. After a second plan was installed on it, it served balances with a void transfer.

**Cause.** Install discarded only what followed the plan's last batch, and then appended placeholders, which hid the void records from the check at the start.

**Fix.** If the log ends with a void record, install discards records and snapshots from the last batch of the recovery that voids it.

**Cost.** None.

**Tests.** `TestInstallDiscardsWhatAMissedRecoveryVoids` in `internal/operator/recover`.
