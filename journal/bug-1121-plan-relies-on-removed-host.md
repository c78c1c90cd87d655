# Bug 1121: a plan relies on a removed host that never handed over

- **Found by** an independent attempt to break the fix of bug 1046, of which it is the rest.
- **Symptom.** A host was removed while it was down, and the current hosts lost their disks. The plan read its directory, and the ledger stayed at batch 0 while that host stayed stopped, in 2 of 2 runs. Runs that started it recovered.
- **Cause.** The planner counts a log as retained unless it has handed over.
- **Fix.** A log supplies a shard only if its replica is in the latest configuration, which a recovery's amendment makes vote at once. After `--lost ledger` it must also be a voter of its own last batch, because nobody need start a pending host. The plan holds every other unarchived batch.
- **Cost.** Without an archive, a recovery during a move to wholly new hosts puts the history into the plan.
- **Tests.** `TestPlanHoldsTheBatchesThatOnlyAFormerVoterHas`, and `TestRecoveryCompletesAPendingMoveWithoutThePreviousHosts` on processes.
