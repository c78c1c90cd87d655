# Bug 1233: a process whose key was replaced exited as a failure

**Symptom.** After a planned key replacement, the previous process logged `node failed` and exited with status 1. The shipped unit restarted it every second, and `KiwaraNodeFailed` fired.

**Cause.** The daemon had two outcomes, a signal and an error, and the retirement was an error.

**Fix.** An error that wraps `node.ErrRetired` is a third outcome: the daemon logs `node retired`, clears the record of an earlier failure, and exits with status 0. Matchers and ledger nodes share it.

**Rejected.** A special exit status with `RestartPreventExitStatus` would need a change in every operator's supervisor.

**Tests.** `TestMatcherIsReplacedWithoutRestartingOtherNodes` and `TestLedgerKeyIsReplacedWithoutRestartingOtherNodes` require status 0. Before the fix, both required another status.
