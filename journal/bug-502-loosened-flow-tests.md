# Bug 502: the flow tests were loosened after failures (partly open)

**Found by** a reading of the tests and their history.

**Change.** Each former check runs again with its former bound, beside the looser test. The controller is unchanged, so those that it misses are expected failures. All run in virtual time.

| Former check | Now |
|---|---|
| Flow is normal ten batches after a fault, for seeds 1 to 6 | Passes. Only seed 1 ran, and seed 6 had missed by 4 ms. Why it passes now was not traced |
| A flood that keeps to its credit refuses no other trader | Passes |
| Nor does one that ignores it | Passes for small traders and market makers, and after 3 s for all. **Fails** before: 11,648 operations of the hot trader |
| A flood adds under 60 ms | **Fails**: 193 ms, and 395 ms if it ignores its credit |
| A saturated link has an onset under 3 s, 90% utilization, and recovers | Passes at 1.3 and 2 times the capacity. **Fails** at 4 times, with an onset of 7.6 s, after which market makers are still refused at half the capacity |
| Its steady delay is under 700 ms | **Fails**: 759 ms, 776 ms and 5.9 s |
| A flood beyond a quota passes 1.2 times that quota | **Fails**: 2.5 times a quota of 2,000 slots |

The case of 4 times a link's capacity had been dropped from the tests, and is the only large miss.

**Tests.** `strict_bounds_test.go` in `internal/protocol/flow`, and `TestFlowIsNormalTenBatchesAfterAFaultDuringAnOverload`.

## The quota, and a margin after faults

**A flood beyond a quota** now passes 1.2 times that quota. The gate forgot a trader's slots after each interval, so the allowance for two cuts in one interval applied to every interval. It now carries the excess over.
`TestFloodBeyondTheQuotaIsLimitedUntilTheQuotaRises` required the whole allowance twice in a row, and now requires it once.

**The misses of the 300 ms bound** came from the estimate of the cut deadline. It dropped the samples of a queue only when a limit ended at a cut, and not after a stall or slow links. For 16 cuts the deadline was then up to 170 ms early,
and chunks that could have made a cut waited for the next. The samples are now also dropped after a gap of two intervals, and when cuts arrive together. The slowest envelope of the 36 runs took 282 instead of 318 ms.

## Attempt that failed

A saturated link shows only after four batches have settled with a growing delay, which takes long at 4 times its capacity. So a surge whose batches are late by twice the target delay, without a busy stage, also counted as a saturated link.
In the model, the onset at 4 times the capacity fell from 7.6 to 2.7 s, and the steady delay from 5.9 to 1.4 s, still above the bound of 700 ms. At twice the capacity the steady delay rose from 776 to 863 ms.
But a network that only became slower looks the same: `TestFaultsWithoutASurgeRefuseNothing` had 112,640 operations refused, and `TestDistanceLimitsNobodyAfterAnOutage` failed.
With the plain target delay those failed too, and the utilization at 1.3 times the capacity fell to 83%. Both were withdrawn.

### A flood's delay, and the next largest trader

Two parameters of the controller were varied in the model, with three seeds of `TestFloodAddsLittleDelay`. The two delays are for a flood that keeps to its credit, and one that ignores it.

| Change | Added delay, ms | The hot trader's refused operations | Why it was withdrawn |
|---|---|---|---|
| None | 193, 398 | 11,520 to 11,648 | |
| A limited budget is at most 70% of the capacity | 79, 208 | The same | Overloads use 62 to 82% of the capacity, where the tests require 90% |
| At most 50% | 33, 46 | The same | They use as little as 43% |
| A large trader keeps all, not a quarter, of its fair share while a queue drains | 572, 1,216 | 0 | Queues of up to 5.7 s |
| It keeps half | 195, 331 | 0 | Queues of 1.3 s |
| It keeps a third | 190, 378 | 0 | It only moves the threshold: of 48 floods with other rates and costs, 20 instead of 22 refused the hot trader. The test of a link failed for 7 instead of 4 of 12 seeds |

A batch's delay includes its clearing time, so whatever capacity a flood is granted delays everybody.

**The model's tests depend on their seed.** With the unchanged controller and the seeds 1 to 12, `TestBudgetFollowsARecoveryWithinTwoSeconds` fails for 6 (up to 2,304 operations refused),
`TestFloodTakesNothingFromOtherLargeTraders` for 4 (89.2% instead of 90% utilization), and `TestOverloadOfALinkKeepsTheThroughputAndAShortQueue` for 4. Their own seed is fixed, so they do not fail intermittently.

## With the paced window

The model and its tests were rewritten for the [new controller](paced-window.md), which cannot tell a saturated link from a saturated stage.

| Former check | Now |
|---|---|
| A flood that ignores its credit refuses no other trader | Passes, from the onset |
| A saturated link has an onset under 3 s, 90% utilization, and recovers, also at 4 times the capacity | Passes, with an onset under 2 s, up to 10 times |
| Its steady delay is under 700 ms | Passes with 50 ms batches, where the test allows 650. With 200 ms batches it reaches 775 ms, and the test allows 800. The simulator's test keeps 700 |
| A flood adds under 60 ms | Cannot be met together with 90% utilization, as the table above shows. It is a stated limit |
