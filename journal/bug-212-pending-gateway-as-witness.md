# The bridges required a pending gateway as a witness, and never used an added one

- **Found by** independent tests of the bridges and of changes to a running network.
- **Symptom.** While a second gateway was scheduled, keyed REST orders got 503 and the FIX crash recovery never ended. After a gateway was added, a REST bridge did not use it.
- **Cause.** `witness.NewPool` fixed its gateways at its creation, from a count that included pending ones. The SDKs' expiry check and standby counted them too.
- **Fix.** The pool follows its clients' network, and each answer says how many gateways serve. The SDKs neither count nor dial a pending gateway.
- **Wrong guess.** Using the batch that the first gateway reports. It could then pass for the only one by reporting an old batch. A gateway is pending only while a certified cut's time and the client's clock show that its batch cannot have come.
- **Cost.** In a stopped network, that estimate passes the effective batch by itself, and two answers are then required.
- **Tests.** `TestAddedGatewayIsRequiredOnlyFromItsEffectiveBatch`, `TestAddedGatewayCountsOnceItsEffectiveBatchMayHavePassed`.
