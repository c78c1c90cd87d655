# Bug 204: one compact envelope stopped its gateway

**Found by** an independent stress test of the gateway.

**Symptom.** Under rules 1 and 2, a client that had asked for a certificate could submit a compact envelope. The matchers dropped its chunk at every resend, and every later chunk of the gateway waited behind it until a restart.

**Cause.** `submitEnvelopes` called `RequireRules` under a condition that belongs to `RequireEscrow` alone. And nothing ended a chain whose next chunk no cut includes.

**Fix.** `RequireRules` applies to every session. A gateway also starts a new incarnation, as a restart would, when 50 cuts in a row have left out its next chunk. The count is in cuts, so an outage abandons nothing.
A bound of `max_expiry_batches` was considered, but that can be as low as 2.

**Cost.** Connections with envelopes in such a chain are closed, and their clients resend.

**Tests.** `TestCompactEnvelopeIsRefusedUnderRules2` and `TestChunkThatNoCutIncludesDoesNotBlockTheChain` fail without the fix. On real processes, 3 of 3 orders of another trader failed before and 0 of 3 after.
