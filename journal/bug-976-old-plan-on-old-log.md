# Bug 976: `install` accepted an outdated plan on a ledger node that had a log

**Found by** an independent test of the recovery tools, by reading.

**Symptom.** A ledger node with an old or partly installed log took a `--lost ledger` plan that the archive showed the network to have run past. An installation marks the log as ending at the last settled batch.

**Cause.** `checkLogs` called `checkNotResumed` only if every log was empty.

**Fix.** It always calls it. A node that has missed the installation starts without the plan, as the error says.

**Cost.** A few more reads of the stores. `install` cannot be repeated on a ledger node once the archive shows the resumed network.

**Test.** `TestInstallRefusesAnOldPlanOnAnOldLog`.
