# Bug 120: a recovery dropped a pending replacement of a trader's keys

**Found by** an independent test of the recovery tools. Of two pending `--trader-key` amendments, the first never took effect, so the administrator's replaced key kept working.

**Cause.** A replacement starts only in its own batch, and only while it is the latest of the period. A recovery moves every pending period to the resume batch, and lets later amendments have earlier batches.

**Fix.** The plan repeats each trader's last pending replacement as a new amendment, one per batch after the resume batch. That also covers a replacement whose batch is skipped, which had to be proposed again.

**Rejected.** Searching all amendments in the clearing code changes results under released rules.

**Cost.** Those replacements start early, like other pending amendments; the time for an objection counts from then. `install` of 0.4.0 refuses such a plan, because the recovery is not its last amendment.

**Test.** `TestPendingReplacementsOfTraderKeysSurvive` in `internal/operator/recover`.
