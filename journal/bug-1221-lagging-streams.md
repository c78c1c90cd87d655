# Bug 1221: streams stay far behind after an overload

- **Found by** an independent benchmark: streams were 30 to 57 s behind after an overload, and at ten times capacity `bench` reported 12,951 envelopes without an outcome.
- **Reproduction.** 20,000 traders on 6,000 connections send 150,000 operations a second for 30 s, and then 5,000 for 25 s, to nodes on two cores that settle about 15,000. The generator has two cores, and saturates them.

## Causes

1. **Streams read alone.** Only streams within ten batches of each other shared a page, and the ledger reads a whole batch whatever part is asked for.
2. **Streams waited behind queries.** Each page was a job of the gateway's budget. An overload makes thousands of traders confirm expiries, those queries filled the 250 ms of running jobs, and owners take turns.
3. **Those queries missed their cache.** It held 100 batches, became active only if 32 queries started in one batch, which a slow ledger prevents, and was dropped after any failed read.
   So each went to the ledger, timed out after 3 s, and was repeated. Every read failed for as long as that lasted.

## Changes, in the order tried

| Build | Streams over 20 batches behind, of 3,000 at one gateway | 30 s after the load |
|---|---|---|
| One shared scan | Up to 543. At the end 256, and 422 batches behind: none in the scan, all waiting for a job | 14,358 envelopes reported without an outcome |
| And a trader's own settlements bypass the jobs | Up to 402, all in the scan. At the end 1 | 60,000 envelopes await their confirmation, and all reads fail |
| And the cache counts running misses, survives an error, and holds 1,500 batches | Up to 8 | Everything had its outcome after 11 s |

One run each, on a shared host. The wrong guess was that the first cause was the only one: the scan alone changed nothing that a client saw.

- **The scan.** One per gateway takes the streams that are 20 batches to a minute behind. A pass starts at the oldest, and a stream joins as it passes or in the next. It waits for nobody: a stream whose client does not read, or whose trader is over budget, leaves it.
  Streams closer than 20 batches keep their own queue and cache, because a failover must not wait for a pass of several seconds.
- **Who bypasses the jobs.** The first three streams of each trader, while it has time left. Anonymous streams and further copies do not, because only the jobs divide time fairly between sources, and bound one owner's streams.
- **Left.** The last confirmations of the reproduction ended 36 s after the overload. A client delivers no empty batch while one is pending, so `bench` shows it as behind until then.

## The envelopes were late, not lost

The checker's unanswered envelopes were tallied by verdict in the two runs that had violations. Of 9,558 and 14,358, none had been admitted: 99% had a certified `expired` verdict, and the rest `bad_signature` or none.
Their streams had passed the expiry, and they awaited the second gateway's denial when `bench` stopped. No admitted envelope lacked its outcome in a checked batch.

## Tests

`TestStreamsAtScatteredPositionsReadEachBatchAtMostTwice`, `TestOwnSettlementsDoNotWaitForOtherTradersQueries`, `TestScanWaitsForNoClientAndDelaysNoRecentStream`, `TestUnreadableBatchStopsOnlyTheStreamsThatNeedIt`, and those of `batchcache`.
