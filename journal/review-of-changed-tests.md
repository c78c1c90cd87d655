# A second reading of the changed tests

**Problem.** A fault test may be replaced only by one as strict, and somebody who did not write the change must check that. This is that check, by a model that wrote none of the changes.
It covers every removed or changed line of a test, fixture, workload, simulator bound or CI stage from 60fd7702 to 13674c2e, three earlier commits, and four corrections of the [independent check](independent-check-of-rules-5.md).

**Result.** Four changes were weaker, all in `internal/protocol/flow`, and are restored. One passes, one passes after a fix, and two are expected failures. No existing workload file or simulator bound changed, and CI only gained stages.

## Weaker, and restored

| Change | Why it was weaker | Now |
|---|---|---|
| `TestOutageLowersTheRateAtMostByHalf` became `TestOutageLowersTheRateOnlyUntilABatchIsTimely` | It no longer bounded the rate after the outage, which had fallen from 15,000 to 4,000 units/s | Both run. [Bug 2060](bug-2060-rate-after-an-outage.md) is fixed |
| `TestBackloggedTradersGetEqualUnitsWhateverTheirEnvelopes` dropped its first 2 s | Over the whole run the first trader gets 16.5% more than its rival, against a bound of 15% | Both are checked. The whole run is the expected failure 2061 |
| The new `TestOverloadOfAnUnreportedStageKeepsTheThroughput` allows 1.6 s of delay, 10% of failed cancels and 4 s to recover, and bounds no gap | The former law could not tell one stage from another, so `TestOverloadKeepsTheThroughputAndAShortQueue` had covered a link and the ledger with 750 ms, 3% and 2 to 3 s | `TestOverloadOfAnUnreportedStageKeepsAShortQueue` has those bounds. Its misses, below, are expected failures of bug 502 |
| `TestNothingFailsBelowCapacity` called `setCapacity` | At four times the capacity, that also told the matchers the new one | It changes only the true capacity, as before, and passes |

| Unreported stage | Steady delay, 750 ms | Longest gap, the interval + 500 ms | Failed cancels, 3% | Recovery |
|---|---|---|---|---|
| Twice its capacity, 200 ms batches | **1,335** | 575 | 0 | Met |
| Twice, 50 ms | **1,080** | 185 | 0 | Met |
| Ten times, 200 ms | **1,490** | **1,720** | **3.8** | **16% of the market makers' operations fail after 3 s** |
| Ten times, 50 ms | **1,115** | **680** | **3.7** | Met |

Bug 2061 was not fixed, because its cause is a decision with a measured gain: an envelope [keeps the share with which it arrived](reported-capacity.md#envelopes-that-expired-in-the-queue). The advantage is at most one burst, and does not grow.

## As strict

| Change | Reason |
|---|---|
| The flow model's `-seeds` became `-seed`; the expected failures of 1780, 1781 and two of 502 became ordinary checks | The default is still seed 0. The rest is stricter |
| `TestInvariantsHoldUnderRandomEvents` gives 3% of its events to random reports | The same invariants under one more kind of event |
| Amendment windows of one or two days in governance's `startCluster`, `TestPendingAmendmentsChangeNothing`, `TestDisasterSeeds` and the promise check's genesis | They need a finalized amendment that stays pending. With the default window it would only be scheduled, and they would check less |
| The simulator schedules 40% of its amendments, draws the new operations, and makes half of its wipes overlap a backfill | Each seed's history changes, but no seed, count or bound does. `checkAmendments` is a new check |
| `flood_test.go` drops `KindScheduledAmendments`, `KindStatusRequest` and `KindStatusReply` | All three are new, their handlers are outside that cluster, and their sizes are checked before the drop. Every former kind is still delivered. **Gap:** this test floods neither handler |
| The recovery drill signs four times with `recover sign`, and once with `recover plan --sign` | `install` must still fail with each of 0 to 4 signatures, and is still repeated on one node. The rest is added |
| `TestSpinningHelpersServeConcurrentAndNestedRuns` and `TestOnlyAMatcherOnItsOwnHostSpins` are deleted | Spinning is deleted, and later the worker pool with its three tests. `parallel.Run` now shares no state between calls |
| A saturated gateway no longer closes a standby; subkey responses below a quorum wait | Both follow an intended change, and assert the new behaviour exactly |
| The clearing's observer accepts a batch without an auction | Only in a call, which rules 1 to 4 lack. The checker's model decides whether one was due |
| Side 2, amend flag 1, `post_only`, `18=6` and `40=1` as examples of invalid input | They became valid, and each has an invalid successor |
| Patterns of CLI, REST and console output; `requireSameColumns` | New columns and messages. The former columns are still compared |
| The market maker's test waits for a book instead of a market update | It needs the same bid and ask |
| Fixtures of rules 5, of node messages and of FIX's `message-record` | None is a released stored format. Those of rules 1 to 4 are unchanged |
| The summary tests of the log call `Maintain` | It now writes the summaries. Without the call, the power-loss test would have none to check |
| The simulator's `iterateRecords` takes each trader's batch from one client | It only drops the copy of a second client of that trader |
| `testCall` expects a market buy at the band's edge | An intended change. The sell still asserts the indicative price |
| `bench` runs subscribers in processes of their own, and counts the refused ones instead of failing | No fault test. It does make `peak_subscribers` incomparable with earlier runs |
| ad54548b | Each removed bound had a tighter one beside it as an expected failure, which became an ordinary check |
| 12115a1e | The longer reveal window is in a test of quotas without faults, and is that of the package's other tests. The site test waits for batch 5 before its first assertion, and its fault and timeouts are unchanged |
| 335423fb (bug 1760) | It only adds tests. The TypeScript test that had failed is unchanged |

## The independent check's corrections

| Seed | Verdict |
|---|---|
| 121: a resent cancel may succeed after a rejection | Correct: "Resent requests" permitted that before the run. The exemption is wider than necessary, since it also accepts an effect after every copy was rejected. `fix_report` still requires that closure's report |
| 129: default placement | Correct, and changes no check. With three ledger nodes each holds every shard |
| 134: the fencing timeout starts at the resume batch | As strict: 150 batches that can settle |
| 149: each side of a quote | As strict. No side may be both opened and rejected, and `fix_report` ties each opening record to a report. The self-test has no corruption for the new comparison |

## Code that was read with the tests

No lost data or wrong result was found.

| Change | Check |
|---|---|
| Rules 1 to 4 | Commit 60c37e27, which is on no branch, replays 400 histories on 0.5.0, 982c408e and 13674c2e: 1,414,152 envelopes, with the operations of rules 5, packed bodies, and mutated bytes in a quarter. All 16,000 headers and snapshots are identical |
| Direct writes, with and without growth | Two goroutines read the newest record during 6,000 to 8,000 syncs, and the log was then reopened. Every record was intact on ext4, tmpfs, overlayfs, and ramfs, which refuses `O_DIRECT` |
| Stored signature checks | Read only. A stored check is a local result or f + 1 equal ones, so one of any f + 1 is still correct. A truncated one does not decode |
| Snapshots that save single orders | Read only. Each change of a stored field follows `makeSlotWritable` or `saveOrder` |
| Scheduled amendments | Read only. A block's validity depends on the window only from rules 5, and any amendment that takes the sequence number voids the scheduled ones |
