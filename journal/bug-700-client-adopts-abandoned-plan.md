# Bug 700: a client adopted an abandoned recovery plan

**Found by** a review of the fixes of bugs 602 and 660, and reproduced with scripted gateways.

**Symptom.** One gateway sent the signed plan of a recovery that never ran. Both SDKs adopted it, and took the batches that it skips for lost. A new client also dropped the amendments of its network file from the plan's sequence number on.

**Cause.** A plan is confirmed before it runs. Nodes ask three matchers (bug 660), but a client took the signatures as proof.

**Fix.** A client adopts a recovery only from a `Hello` whose cut certificate can follow it: it verifies under the recovered members, is not before the resume batch, and has no escrow epoch from before the recovery.
Until then nothing is adopted. No recovery from a gateway replaces an amendment of the network file.

**Cost.** A client reconnects once if its gateway learns of a recovery during a session. After a recovery that lost a published change of a member, clients need a new network file, and the error says so.

**Still open.** A network that abandoned a plan passes its resume batch too. Its cuts then look like recovered ones under trader reveals, or if it ran another plan.

- The result certificate of the resume batch would prove a recovery, because it names the restored batch's digest. Gateways of 0.4.0 send none, and a ledger that prunes loses it. A client that accepted its absence would gain nothing.
- Refusing a recovery whose resume batch the client has certified without it lets one gateway hide a real recovery from a new client, which then refuses every correct gateway.
- Requiring two gateways keeps clients out while only one has returned after a disaster.

**Tests.** `TestAbandonedPlanIsRefused`, `TestRecoveryFromAGatewayDropsNoAmendmentOfTheNetworkFile`, and their counterparts in `lost-amendment.test.ts`. `TestAbandonedPlanIsRefusedAfterItsResumeBatch` and "known bug 700" are expected to fail.
