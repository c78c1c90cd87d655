# Bug 3005: `recover status` accepted a plan that no node had installed

**Found by** an independent tester of 0.6.0. The nodes started with their previous directories, and the command succeeded once they had passed the plan's resume batch.

**Cause.** It compared only readiness and batch numbers.

**Fix.** The target must belong to the plan's network, and have each of the plan's amendments as confirmed. A `--lost ledger` plan adds none and skips no batch, so ready nodes beyond its last batch remain its evidence.

**Cost.** One more request.

**Test.** `TestRecoverStatusRequiresThePlansRecovery`.
