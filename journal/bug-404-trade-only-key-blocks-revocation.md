# Bug 404: a trade-only key could prevent its own revocation

**Found by** an independent stress test of the gateway.

**Symptom.** A leaked trade-only key opened 256 connections to each gateway, and the full key could no longer connect. By reading, it could also use up the trader's credit, query budget, subkey requests and quota.

**Cause.** Only read-only keys were kept apart from the others.

**Fix.** At a gateway, full, trade-only and read-only keys each have their own 256 connections, credit and budgets. Matchers limit subkey requests per key instead of per trader.

**Cost.** A trader that uses a full and a trade-only key at one gateway gets two shares of credit, as one that uses two gateways does.

**Open.** The matchers still share the quota between a trader's keys, in the order of nonces, so a thief who fills it in every batch keeps the revocation at `over_quota`. `TestTradeOnlyKeyTakesNoQuotaOfAFullKey` is expected to fail.
A fix changes verdicts and the matchers' snapshots, which do not record the kind of a key. It has not been tried.

**Tests.** `TestTradeOnlyKeyTakesNoConnectionOfAFullKey` and `TestTradeOnlyKeyTakesNoCreditOfAFullKey`.
