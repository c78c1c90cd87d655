# Bug 1160: an overload stops settlement

- **Found by** the independent promise check. With all seven matchers on one core, or throttled, settlement stopped for as long as that lasted. Release 0.4.0 kept settling.
- **Wrong guess.** Such failures were first put down to other load on the machine.
- **Cause.** Lateness created work. A gateway kept sending a small chunk every 12 ms, up to 480 of them, and resent all. Matchers decoded and verified each copy, and listed the whole backlog in every report.
  Matchers also repeated votes, reports and requests on timers that ignored how slow their peers were.

## Changes

| Name | Change |
|---|---|
| Spacing | From 24 pending chunks on, the next waits for 1/16 of the time that they span, so their number grows with the logarithm of the delay |
| Resend | One timer per chain resends its first 32 excluded chunks, up to 4 MiB, after 2 to 8 intervals |
| Copies | A matcher recognizes a gateway's chunk by its signature, and drops it undecoded if it is queued or stored |
| Report | At most 64 commit chunks per gateway beyond the full ones of a batch |
| Cap | The view timeout doubles up to 30 s instead of 2 s. The part that follows the latency stays below 2 s, because a sample can span an outage |
| Adaptive | Votes, reports, signatures and requests are repeated no sooner than the view timeout has grown by, up to 1.6 s for votes and eight `view_timeout_ms` for the rest. After more than f expiries the next latency sample replaces the median |

## Measured

The longest gap in seconds, and the batches that settled. Each row but the first and last has only that change. The single-change rows keep one resend timer per chain, which alone gave 4.6 s and 13 batches in the simulator.

- **Simulator:** all matchers share a CPU that takes 300 µs per event, for 20 s, under 200 cancels a second. One seed.
- **Throttled:** real processes for 30 s at 3,000 operations a second. Signals let each matcher run for 8 ms in every 100, on one core.
- **One core:** the same without signals, at 10,000 operations a second.

| Build | Simulator | Throttled | One core |
|---|---|---|---|
| 0.5.0 | 6.5; 11 | 22.9, 24.5 and 18.1; 4, 4 and 5 | 8.7, 18.5 and 0.9; 14, 15 and 137 |
| Spacing | 2.9; 23 | 3.3; 40 | 2.2; 56 |
| Resend | 3.4; 19 | 12.8; 14 | 4.4; 88 |
| Copies | 5.5; 15 | 3.0; 43 | 0.8; 145 |
| Report | 4.6; 13 | 5.5; 27 | 0.7; 144 |
| Cap | 4.6; 13 | 6.8; 24 | 3.9; 72 |
| Adaptive | 2.7; 43 | 7.2; 10 | 4.2; 30 |
| All | 2.2; 58 | 2.4, 2.1 and 1.3; 59, 66 and 104 | 1.4, 1.9 and 1.3; 121, 123 and 126 |

The host was shared, and its load varied: even 0.5.0 kept up on one core in a quiet minute. So the single runs on real processes show only that no change suffices alone when throttled.
The simulator shows a gain of their own for spacing, resend and adaptive. Copies, report and cap have none there. They stay as bounds: on what a reconnection costs, on what a faulty gateway can add to every report, and because no view finishes once it needs more than the cap.

### Again, with both presets

At b70e4e00, with the resend schedule of 0.5.0: 2,000 traders on 200 connections, three gateways and three ledger nodes on two other cores, and a new seed per run. The host's load average was 150 to 250. No run had a violation.

| Preset | Longest gap, throttled | On one core |
|---|---|---|
| `single-site` | 1.3, 2.4 and 0.6 s | 1.0, 0.8 and 0.6 s |
| `low-latency` | **3.3**, 0.8 and 0.7 s | 1.5, 0.7 and 0.8 s |

One run missed the target of 3 s. Its batches took 682 ms on average, against 273 and 294 in the other two, so the host probably gave the matchers less than their 8%. That was not measured.
Three more throttled runs with `low-latency`, at 95f36a8c, gave 1.0, 0.7 and 2.1 s. With the paced window, one run of each of the four cells gave 0.7 to 0.9 s.

## Options that lost

- **Only full chunks from 24 pending on** was not built. Between distant sites 24 to 40 are pending in normal operation, by an estimate from the flush schedule, and the rule would make envelopes miss cuts there.
- **Resending only eight chunks, also on reconnection,** was not built. A matcher misses every chunk that is sent while it is disconnected, so 100 of them would take 12 rounds of three intervals after an outage. A reconnection sends all, and the copies cost no decoding.
- **Keeping the doubled timeout** after a finalization, decaying by an eighth per payload, settled 35 batches in the simulator where replacing the median settled 70. It also halved the rate of `TestStandbyLeadersTakeOverWhenNoOtherProposes`, because it compounded.
- **Jitter on the resends,** with a first delay that was used twice, moved them from 2, 6, 14 and 22 intervals to as late as 29, after the default expiry of 25. `TestEscrowedEnvelopeThatArrivesTwentyBatchesLateIsAppliedOnce` failed, and the schedule of 0.5.0 is back. The table above was measured with the jitter.
- **Jitter on the matchers' retries** made `TestRetriesAfterAStallDoNotSaturateSlowMatchers` take 6.4 s instead of 2.6 s. A quorum waits for its slowest member, and seven senders are no crowd. They back off without it.

## Limit

Retries have a constant bound, so a CPU that cannot carry that constant still stalls. In the simulator, 500 µs per event gave a gap of 5.2 s, 700 µs one of 15 s, and at 1 ms nothing settled in 20 s.

## Tests

`TestMatchersOnOneSlowCPUKeepSettling` in the simulator, `TestChunksAndResendsStayBoundedThroughAStall` and `TestCutReportListsAFullBatchButNoBacklogOfSmallChunks`.
