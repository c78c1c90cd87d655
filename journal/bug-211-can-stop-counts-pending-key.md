# `can-stop` counted a matcher whose key was not yet in force

- **Found by** two independent tests, of changes to a running network and of the recovery tools.
- **Symptom.** `can-stop` approved a stop that halted the network, and every node then reported ready.
- **Cause.** Readiness did not depend on the process's key, or on whether batches advance.
- **Fix.** A process of any role is not ready while its key is pending or replaced. A gateway, and a matcher that is not waiting for the ledger, is not ready after 5 s and three intervals without a batch, whatever the cause.
  Given both processes of one node, `can-stop` uses the ready one.
- **Tests.** `TestProcessIsReadyOnlyWhileItsKeyIsInForce`, `TestPendingKeyIsAcceptedOnlyByANodeThatMayLag`, `TestProcessWithAPendingKeyDoesNotHideTheCurrentOne`, `TestPendingAmendmentsChangeNothing`.
