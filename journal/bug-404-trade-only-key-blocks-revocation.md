# Bug 404: a trade-only key could prevent its own revocation

**Found by** an independent stress test of the gateway.

**Symptom.** A leaked trade-only key opened 256 connections to each gateway, and the full key could no longer connect. By reading, it could also use up the trader's credit, query budget, subkey requests and quota.

**Cause.** Only read-only keys were kept apart from the others.

**Fix.** At a gateway, full, trade-only and read-only keys each have their own 256 connections, credit and budgets. Matchers limit subkey requests per key instead of per trader.

**Cost.** A trader that uses a full and a trade-only key at one gateway gets two shares of credit, as one that uses two gateways does.

**The quota.** The matchers also shared the quota between a trader's keys, in the order of nonces, so a thief who filled it in every batch kept the revocation at `over_quota`.
From rules 4, a cut admits an envelope with one operation beyond the quota, unless it has admitted a lower nonce of the same key. An objection to a key replacement now counts as a key change, which transfers cannot crowd out.

**Rejected.** Deciding full keys first needs each key's kind in the matchers' snapshots, and a migration at the amendment. It helps neither against a second full key nor with a quota below 3 (bug 415).
Reserving more than one operation per key would leave a withholding trader too much room below its reduced quota.

**Cost of the reserve.** A trader with 16 keys can exceed any quota by 16 operations per batch. A revocation that shares its envelope with another operation has no reserve.

**Nonces.** A thief could take the revocation's nonce first, but the SDKs choose it from the microsecond and 10 random bits, and a repetition has another one.

**Tests.** `TestTradeOnlyKeyTakesNoConnectionOfAFullKey`, `TestTradeOnlyKeyTakesNoCreditOfAFullKey`, `TestTradeOnlyKeyTakesNoQuotaOfAFullKey`, `TestEachKeyHasOneOperationBeyondTheQuota` and `TestOtherOperationsDoNotLimitAnObjection`.
