# Bug 1221: streams stay far behind after an overload

- **Found by** an independent benchmark: streams were 30 to 57 s behind after an overload, and at ten times capacity `bench` reported 12,951 envelopes without an outcome.
- **Reproduction.** 20,000 traders on 6,000 connections send 150,000 or 300,000 operations a second for 30 s, and then 5,000 for 25 s, to nodes on two cores that settle about 15,000.
  The generator saturates its own two cores, and the host was shared, so the figures show causes rather than gains. At 80,000 on 4,000 connections, no stream lagged before or after the changes.

## Causes

1. **Streams read alone.** Only streams within ten batches of each other shared a page, and the ledger reads a whole batch whatever part is asked for.
2. **Streams waited behind queries.** Each page was a job of the gateway's budget. An overload makes thousands of traders confirm expiries, those queries fill the 250 ms of running jobs, and owners take turns.
3. **Those queries could lose their cache,** by a reading of the code. It held 100 batches, became active only if 32 queries started in one batch, which a slow ledger prevents, and was dropped after any failed read.

## Changes

- **The scan.** One per gateway takes the streams that are 20 batches to a minute behind. A pass starts at the oldest, and a stream joins as it passes or in the next. It waits for nobody: a stream whose client does not read, or whose trader is over budget, leaves it.
  Streams closer than 20 batches keep their own queue and cache, because a failover must not wait for a pass of several seconds.
- **No jobs for a trader's own settlements:** its first three streams, while it has time left. Anonymous streams and further copies remain jobs, because only those divide time fairly between sources, and bound one owner's streams.
- **The cache of outcomes** counts the misses that still run, survives an error, holds 1,500 batches, and drops the oldest when it is full.

## Measured

Streams over 20 batches behind, of about 3,000 at one gateway, sampled every 15 batches. One run per row.

| Rate | Build | Most streams; longest lag in batches | Notes |
|---|---|---|---|
| 150,000 | Before | Not sampled | Every outcome was known 6 s after the load |
| | Scan | 543; 422 | At the end none was in the scan: all waited for a job |
| | And no jobs | 402; 190 | All reads failed. Unlimited [outcome lists](bug-1219-expiry-without-a-second-gateway.md) may have caused that here and above |
| | And the cache, and a limit on those lists | 8; 87, and again 61; 203 | Every outcome was known 11 s after the load, in both |
| 300,000 | Before | 628; 385 | |
| | The same three changes | 157; 146, and again 89; 202 | The scan had left some streams behind for good. The second run's generator also stalled for two minutes |

## Wrong guesses

- That the first cause was the only one. The scan alone changed nothing that a client saw.
- That a pass ends by itself. Where a page takes longer than an interval, its first streams follow new batches for ever, and those behind it never get a pass.
  A pass now ends with the batch that was the last at its start, and a stream leaves it within 20 batches of the present.

## Left

A client delivers no empty batch while an expiry is unconfirmed, and resumes from that old position after a failover. In the reproduction, confirmations continued for over 30 s after the overload, before and after the changes, on CPUs that stayed saturated.

## The envelopes were late, not lost

Three runs of the intermediate builds reported 9,558, 14,358 and 3,932 envelopes without an outcome. None of them had been admitted: over 98% had a certified `expired` verdict, and the rest `bad_signature` or none.
Their streams had passed the expiry, and `bench` stopped before their clients had confirmed it. In no run did an admitted envelope lack its outcome in a checked batch, and wherever `bench` waited long enough, no envelope was left.
The original run was not kept, and the code before the changes gave no such report in six runs here.

## Tests

`TestStreamsAtScatteredPositionsReadEachBatchAtMostTwice`, `TestOwnSettlementsDoNotWaitForOtherTradersQueries`, `TestPassEndsAlthoughAStreamKeepsFollowingNewBatches`, `TestScanWaitsForNoClientAndDelaysNoRecentStream`,
`TestUnreadableBatchStopsOnlyTheStreamsThatNeedIt`, and those of `batchcache`.
