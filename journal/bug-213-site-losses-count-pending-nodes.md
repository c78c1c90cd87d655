# `status` counted pending nodes in its site losses

- **Found by** an independent test of changes to a running network.
- **Symptom.** All ledger nodes were at one site. After a move was scheduled for the next day, `status` said that any site could be lost.
- **Cause.** It used the placement, sites and gateways after every amendment.
- **Fix.** It uses those in force. That is not enough after the effective batch, when the new hosts may still not run, so it counts a shard's earlier hosts while more of them announce it.
  A pending node is no longer a disconnected peer either.
- **Tests.** `TestSiteLossesCountTheNodesThatServe`, `TestPendingAmendmentsChangeNothing`.
