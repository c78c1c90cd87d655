# Bug 905: the console reported a lost batch that never existed

**Found by** an independent test of the clients and connectors. After a recovery that lost nothing, a new console showed "batch_lost: batch 179 was lost" and no auctions.

**Cause.** The price chart replays the last 300 batches, and that cursor lay among the batches that the recovery had skipped.

**Fix.** Such a cursor moves to the last skipped batch, which gateways accept.

**Cost.** The chart then has no prices from before the recovery.

**Test.** The browser test "the replay of prices starts after the batches that a recovery has skipped".
