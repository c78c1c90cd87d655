# Clients dialed a gateway's future address at once

- **Found by** an independent test of changes to a running network.
- **Symptom.** New gateway addresses were scheduled a day ahead. A running REST bridge could not reconnect after a restart of the gateways, and `kiwara balances` with the amended network file got `connection refused`.
- **Cause.** Both SDKs read the address after every amendment, pending ones included. TypeScript also resolved it only once, so a running client never followed a move.
- **Fix.** At each dial, a client lists the address as of its last certified batch and the later ones. Go dials the next after a failure or 250 ms; TypeScript at its next attempt.
- **Rejected.** Dialing only the address in force: a new client knows no batch before its first connection, and 0.4.0 let an operator move a gateway early. The pinned key is the same at every address.
- **Cost.** A new Go client waits 250 ms for each earlier address in its file that does not answer at all.
- **Tests.** `TestGatewayKeepsItsAddressUntilTheEffectiveBatch`, `TestNextAddressIsDialedOnlyAfterAFailureOrADelay`, and "a gateway's future address is dialed only after its current one" in `live-amendment.test.ts`.
