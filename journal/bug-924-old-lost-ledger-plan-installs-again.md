# Bug 924: an old plan for a lost ledger was installed again

**Found by** an independent test of the operator's tools.

**Symptom.** After a second loss of the ledger, `install` accepted the first `--lost ledger` plan, and the ledger stalled at that plan's last batch. Nothing was lost.

**Cause.** `checkNotResumed` returned at once for a plan without a snapshot.

**Fix.** It checks every plan. Each object that it looks for shows a settled batch after the plan's last.

**Cost.** An empty ledger node that is installed after the others have resumed is refused, and told to start without the plan.

**Test.** `TestInstallRefusesAnOldPlanForALostLedger`.
