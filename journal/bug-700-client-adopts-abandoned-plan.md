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

## History confirmations, from rules 4

- **Fix.** A matcher signs the digests of all its live amendments once it has cleared the resume batch of each recovery among them. It sends that to the gateways after an update of node protocol 4, and they put it in `Hello`.
  Both SDKs need f + 1 of them for a new recovery whose history selects rules 4. Nobody ever signs one for a plan that did not run. Nothing is stored, because matchers sign again at each start.
- **Rejected.** Covering the recovery in the cut's digest: clients of 0.4.0 could verify no later cut.
- **Cost.** 77 bytes per matcher in each `Hello` of an amended network, and one message per matcher and gateway every 5 s. A client whose file lacks a recovery needs a gateway that has heard from three matchers since its start.
- **Tests.** `TestRecoveryNeedsHistoryConfirmationsFromRules4`, `TestMatchersConfirmARecoveryOnceTheyHaveClearedItsResumeBatch`, and "from rules 4, a recovery needs history confirmations".

## Why no fix is possible before rules 4

Such a network may run release 0.4.0. After a real recovery, its `Hello` has the plan and a cut certificate that does not depend on it. A gateway with an abandoned plan sends the same, and can claim that release.
A client must accept the first, so it accepts the second. The two expected failures show that case.
