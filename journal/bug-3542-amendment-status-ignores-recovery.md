# Bug 3542: `amendment status` waits for the batch of an amendment that a recovery has put in force

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 3.
- **Promise.** I15: `amendment status` names what is missing, and "succeeds once nothing is missing".
- **Symptom.** After a recovery that resumes at batch 451, a pending amendment is in force, as the planner has said. The command fails with `Missing: batch 1404, in about 3m10s. It is confirmed, so start any new process that it names.`
  For a matcher's rotation it said the same, although the previous process had already retired. So an operator is told that there is time to start a successor that is already needed.

## Steps

1. On a default network, propose, sign and submit `--set max_open_orders_per_trader=1000` for 1,400 batches ahead. It is confirmed at once.
2. Stop every node, delete the matchers' data, and recover with `--lost matchers`.
3. `amendment list --json` shows the new value. Run `amendment status` on the amendment's file.

**Runs.** 2 of 2. **Control:** with an effective batch among the skipped ones, it prints `Nothing is missing`.

## Cause

`amendmentStatusCommand.Run` in `cmd/kiwara/procedure_status.go` compares the batch with `EffectiveBatch`, which `advancePeriods` overrides. By reading, so do `amendment list`, and `checkAmendments` of the audit, which therefore does not require that amendment's archived copy yet.

## Fix

`Schedule.GetFirstBatchInForce` returns the lowest effective batch of an amendment and the later ones. `amendment status` and the audit use it.
`amendment list` still prints the signed batch, and predicts nothing from it.

**Cost.** None.

**Test.** `TestRecoveryAdvancesAPendingAmendment`.
