# Bug 852: old hosts fenced although the matchers could not reach the new ones

**Found by** reading, in an independent test of shard moves.

**Symptom.** New hosts without links to the matchers caught up from their siblings. The old hosts fenced, and the matchers' watermark stopped.

**Cause.** A host reported its shards as ready on its siblings' word.

**Fix.** For a takeover, a host is ready only while f + 1 matchers confirm it.

**Limit.** A host cannot tell whether the other matchers or the gateways reach it.

**Test.** `TestOldHostsDoNotFenceWhileTheMatchersCannotReachTheNewOnes`.
