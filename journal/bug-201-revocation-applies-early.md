# A revocation applied when it was submitted

- **Found by** an independent test of changes to a running network.
- **Symptom.** The operators moved every shard, and scheduled the old nodes' revocation for the next day. Every node refused them within a second, and settlement stopped for good.
- **Cause.** The links followed `ListNodes`, which includes pending amendments. Nothing checked that the shards were safe elsewhere.
- **Fix.** Each node refuses a revoked key from the effective batch, and only once it does not depend on it. A matcher or gateway waits until that batch has settled without the revoked nodes.
  A ledger node waits until it has its history. The decision is stored, so a restart does not undo it. A revoked node can start with the amendment in `amendment_files`.
  A ledger node's check that it is current, a starting matcher's survey, a recovery's search for later batches, and the handover of an earlier move also took the pending revocation for one in force.
- **Rejected.** Refusing the amendment until the handover has ended. Any node accepts a submission, but none sees every new host's history, and 0.4.0 has finalized such amendments.
  Waiting until the revoked node announces no shard would let a stolen key postpone its own revocation.
- **Cost.** A node with an empty disk, and each node at its first start after the upgrade, accepts a revoked key until it meets its condition. After an early revocation, reads of history that is still being copied fail.
- **Measured.** With the revocation one batch after the move, and the new nodes started 80 batches later, the longest gap was 0.4 s, and every peer then refused the old nodes.
- **Tests.** `TestRevokedNodesServeUntilTheEffectiveBatchSettlesWithoutThem`, `TestLedgerNodeRetiresASiblingOnlyOnceItHoldsItsHistory`, `TestPendingRevocationDoesNotPostponeAHandover`, `TestPendingAmendmentsChangeNothing`.
