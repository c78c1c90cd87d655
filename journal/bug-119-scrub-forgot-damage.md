# Bug 119: the scrub forgot damaged batches that it had found

**Found by** an independent test of storage faults.

**Symptom.** Of a lost range of the log, batches 48, 64, 80 and so on stayed unreadable until the next pass, an hour later.

**Cause.** A read error was dropped if all 16 repair slots were taken, or if the repair could not be written. The scrub had already moved on, also past a damaged index.

**Fix.** A damaged batch stays in a set until its replacement is durable, and each interval starts repairs from that set. After any other error the scrub reads the same batch again. A record that does not decode counts as damaged.

**Cost.** The set, which the scrub fills up to about 4,096 batches.

**Tests.** `TestDamagedLogIsRepairedAndNeverReportedComplete` in `internal/ledger`. The reproduction on real processes passes, with 449 repairs.
