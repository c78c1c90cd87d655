# Bug 101: old hosts handed a shard over before the new ones had its settled batches

**Found by** independent tests of shard moves, twice: with new hosts that could not reach the matchers, and with new hosts that restarted from stale disks.

**Symptom.** Every old host dropped the shard, the new ones reported `stalled at batch 66`, and no restart helped.

**Cause.** `Handover` carried no batch. A new host answered "complete" relative to its own view, while the old hosts went on announcing, and so settling, later batches. After the drop they no longer served their files.

**Fix.** The answer carries the held batch (bug 106). An old host first withdraws the shard from its announcements and notes the highest batch that it knows. It drops the shard once every new host holds that batch.
A node also serves its siblings the stored slices of shards that it has handed over, while their directory has other shards.

**Wrong guess.** Comparing with the old host's latest batch, in one step, is safe but need not end: a new host that is more than an interval away is always behind. `TestHandoverEndsAlthoughTheNewHostsAreAlwaysBehind` guards that.

**Cost.** One more round trip, and an optional field in `Handover`, which is sent only to a node that asks for it. An upgraded old host waits for new hosts of 0.4.0 to be upgraded. An old host of 0.4.0 keeps the bug.

**Tests.** `TestOldHostsKeepShardsUntilTheNewOnesHoldEveryAnnouncedBatch` and `TestHandoverWithRelease040` in `internal/ledger`. Both reproductions on real processes pass.
