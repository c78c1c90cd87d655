# Bug 925: can-stop missed an amendment that arrived during its wait

**Found by** reading, in an independent test of the operator's tools.

**Symptom.** With `--wait`, `can-stop` could approve a stop by the hosts of a placement that a later move had replaced. It was shown only with mock nodes.

**Cause.** It read the amendments once, before the first check.

**Fix.** It reads them after the statuses of each attempt. A failure to read them counts as a failed attempt.

**Cost.** Two more requests per target and attempt.

**Test.** `TestCanStopTakesAnAmendmentThatArrivesDuringItsWait`.
