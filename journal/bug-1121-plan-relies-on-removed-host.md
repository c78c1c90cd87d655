# Bug 1121: a plan relies on a removed host that never handed over

- **Found by** an independent attempt to break the fix of bug 1046, of which it is the rest. It is open, and no fix was attempted.
- **Symptom.** A host was removed while it was down, and the current hosts lost their disks. The plan read its directory, and the ledger stayed at batch 0 while that host stayed stopped, in 2 of 2 runs. Runs that started it recovered.
- **Cause.** The planner counts a log as retained unless it has handed over.
- **Test.** None.
