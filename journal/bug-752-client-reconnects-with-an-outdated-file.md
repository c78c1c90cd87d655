# A client that could not verify a recovery kept reconnecting

**Found by** reading, in an independent test of the fix of bug 314. Reproduced in both SDKs with scripted gateways, not on real nodes.

**Symptom.** The network file had three pending replacements of matcher keys, and those keys signed a recovery. The client refused every Hello and tried again, so only its connection callback told why.

**Cause.** The refusal is right, because the client cannot tell the recovery from a forgery by retired keys (bug 314). But it counted as the fault of one gateway.
A recovery that has lost an amendment of the network file had the same effect.

**Fix.** A client without a primary stops with that error, which says to use a current network file, once two gateways or its only one have sent such an amendment. An accepted Hello resets the count.

**Cost.** Two gateways that hold retired matcher keys, or an abandoned recovery plan, can stop a client that has no connection.

**Tests.** `TestClientStopsOnceTwoGatewaysNeedANewerNetworkFile`, and "a client stops once two gateways need a newer network file" in `lost-amendment.test.ts`.
