# Bug 207: an unescrowed first envelope hid a chunk's shares from the limits

**Found by** an independent test of agreement and settlement.

**Symptom.** Two traders that began each submission with one unescrowed envelope cut settlement to a quarter.

**Cause.** `expectPeerMessages` judged a chunk by its first envelope, so the shares of the others were throttled, with the votes behind them.

**Fix.** Any escrowed envelope in a chunk counts. The finalized cut also raises the limit by itself ([bug 206](bug-206-shares-throttled-after-outage.md)), and votes no longer wait behind shares ([bug 205](bug-205-false-sizes-in-a-proposal.md)).

**Test.** `TestChunkThatStartsWithAnUnescrowedEnvelopeRaisesTheLimitOfShares` fails without the fix. On real processes, 33 of 150 batches settled before and 149 of 150 after.
