# Bug 117: ledger nodes exited after a recovery across a change of rules

**Found by** an independent test of the recovery tools. Every ledger node exited at each snapshot with "the state differs from the certified one", in two cases.

**Cause.** The first batch of rules 3 publishes all terms and limits. If a recovery skipped it, the last placeholder already had rules 3, so no batch did. Separately, the planner applied archived results before a replay had met the amendment that only the archived inputs held.

**Fix.** The plan's snapshot records the rules of the last cleared batch, behind a tag and only in this case, and the next batch publishes from those. The planner adopts the amendments of the archived blocks first, and refuses a result whose format shows rules that no amendment gives.

**Rejected.** Deriving those rules from the recovery's `last_batch` needs no new field, but changes the result of a batch that an affected network has already certified. A new argument of the recovery would stop every released client.

**Cost.** Matchers of 0.4.0 refuse such a snapshot, so that plan needs upgraded matchers. A network that 0.4.0 has already recovered in this way is not repaired.

**Tests.** `TestRecoveryAcrossAChangeOfRules` in `internal/lab/simulation`; `TestFirstBatchPublishesTheTermsOfSkippedRules` and `TestPlanRefusesResultsOfUnknownRules` in `internal/operator/recover`.

**Repair.** The first batch of rules 4 publishes all terms and limits again, so the amendment that an upgraded network makes anyway repairs a ledger that 0.4.0 has recovered in this way. No certified result changes. It costs one larger batch, and the ledger nodes exit at each snapshot until then. On real processes that 0.4.0 had recovered, the three exited 82 times under immediate restarts before the amendment took effect, and never in the next 170 batches.
`TestRules4PublishTheTermsThatARecoveryByRelease040HasSkipped` shows it. It replaces a test that expected the terms under rules 3, whose results are frozen.
