# Bug 1143: a sibling with a damaged record refuses the previous process that has the only intact copy

- **Found by** an independent test of key replacements.
- **Symptom.** With one replica dead and one record of another corrupt, the third's previous process was retired, and starting it again did nothing. The new process never became ready, so nobody was told to delete the copy.
- **Cause.** The retirement allows one missing batch, and is permanent.
- **Fix, in part.** A node that knows of a damaged record retires no key.
- **Attempt that failed.** That does not pass the reproduction, in which, by reading, the damage is found only after the retirement. Accepting a retired key again was not tried, because that key may be compromised.
- **Tests.** `TestLedgerNodeWithADamagedRecordRetiresNoKey` fails without the fix, and expects the other failure. `TestStatusShowsDamageUntilItIsRepaired` covers the status.

## Fixed by certified voters

A ledger node [never closes a retired sibling's link](ledger-inventories.md). It takes only certified batches and inventories from it, which is harmless with a stolen key. A replaced process keeps no `handed-over` file, so a restart serves its history again.

`TestRetiredProcessRepairsDamageThatIsFoundAfterItsExit` replaces the expected failure, and fails if a retired key's batches are dropped. `TestRetiredKeyGetsNoBatchOrSnapshotAndConfirmsNothing` covers the restriction.
On processes, the successor of release 0.5.0 was still not ready 45 s after the previous process had been started again. With the fix it became ready.
