# Bug 3101: a revoked gateway alone confirmed an expiry

**Found by** an independent tester of 0.6.0.

**Symptom.** With two gateways and the revocation of the primary pending, that gateway omitted a transfer's outcome. REST answered `expired` for a transfer that had paid. TypeScript did the same.

**Cause.** One list, of the gateways to dial, also gave the number of witnesses. A revocation shortened it to one, so the client closed its standby and trusted "its only gateway", which was the revoked primary. Nothing closed that link.

**Fix.** `deriveRoles`, in both SDKs, gives the usable gateways and the witnesses. After each amendment, Hello and heartbeat, the client closes the links to the others. Each pass of an expiry check discards the denials of gateways that are no witnesses, and `addDenials` asserts it.
A client whose gateways are all revoked or pending stays connected until the effective batch, as estimated by its clock, but needs the ledger nodes' signed denial.

The FIX bridge's search of a gap took zero serving gateways for two denials. It now waits for one.

**Rejected.** Refusing a revoked gateway in every case: when the only gateway's successor and its revocation are both pending, nobody could trade for minutes.

**Cost.** Clients leave at the confirmation, even if the other gateways are down. A client with only that gateway cannot connect while the network is stopped past the estimated effective batch.

**Tests.** `clientcore/revocation_test.go`, `revocation.test.ts`, `TestNoGatewayDeniesNoRecord`.
