# Bug 1620: streams fell ever further behind

## Problem

A gateway kept 6,000 anonymous market streams current at 200 ms, and 1,500 at 50 ms. Further ones lagged without bound, and 20,000 subscribers raised the orders' p99 by a third or made most fail.

## Causes and fixes

| Cause | Fix |
|---|---|
| The subscribers shared their processes with the traders, and decoded 100 levels per frame. That was most of the rise in the orders' p99 | They have processes of their own, which decode each distinct update once |
| No limit on the number of streams matched the limit on their cost per batch | A gateway accepts 16 per core and millisecond of the interval, and has half of each interval to encode them. It refuses further ones, and the SDKs repeat the request without a new handshake |
| A stream that missed one batch had to replay. A replay is charged five times as much as a live frame, against one budget for all anonymous clients, so with a thousand streams it was slower than the batches | The lane keeps its last 32 batches, and sends up to three missed ones with each new one |
| A lane that lagged sent each batch by itself, and dropped the seventeenth | It sends all waiting batches in one write |
| Nothing ended a stream that could not catch up | An anonymous one ends with `OVERLOADED` after losing ground for 10 s |

My wrong guess was that the limits were too low. Raising them alone left a delay of 27 s at p99 with 50 ms batches, and I took that for a lack of CPU.
But 1,000 streams per gateway lagged as much on four CPUs, and never caught up after the load had ended. With the window, their p99 there fell from 20,349 to 797 ms, in one run each.

## Measurements

`peak_subscribers` on 32 vCPUs without IFMA, with five gateways, for 15 to 18 s at 250,000/s. Each row is one run, and none had a violation. Market data counts from the batch's time, which is about 55 ms before its settlement.

| Interval | Commit | Orders' p99, ms | Failed | Market data p50, p99, ms | Gateway and generator cores |
|---|---|---|---|---|---|
| 200 ms | 60fd7702, on a busier host | 601 | 0 | 188, 458 | 4.8, 13.6 |
| | cb819503, without subscribers | 261 | 0 | | 1.5, 3.3 |
| | cb819503 | 264 | 0 | 126, 166 | 5.3, 8.1 |
| | 520693a2, with the window | 263 | 0 | 127, 167 | 5.8, 8.3 |
| 50 ms | cb819503, without subscribers | 91 | 0 | | 2.2, 4.5 |
| | cb819503 | 1,094 | 0.7% | 3,834, 26,804 | 7.5, 10.6 |
| | 520693a2 | 4,219 | 22% | 3,928, 20,447 | 9.8, 11.7 |

- **At 200 ms the orders' target holds, and that of 50 ms for the updates is missed.** A frame costs a gateway 38 µs and a subscriber 48, mostly in the kernel. One batch's 20,000 frames are thus 54 ms of the whole machine. Four encoding workers instead of two gained nothing.
- **At 50 ms the machine lacks the cores:** 400,000 frames a second need 34, beside the orders' 16. Both commits accepted 100,000 frames a second per gateway, whatever its cores, and the window made that worse for the orders, because more frames were really sent.
  The limit now follows a gateway's part of its host, which gives about 1,300 streams each there. **That was not measured at full size.** On four CPUs, two gateways refused 1,000 of 2,000 subscribers, and no order failed.

My first limit on the count was a minimum weight in the limit on identifiers. A full gateway then also refused the empty stream without which an SDK sends no query. The count now has its own set.

## The largest trader had the same fault

At 2,000,000 operations/s on separate machines, one run's hot trader saw its settlements 6 s late, and 6.6% failed. Its gateway had deferred no live batch, but had started one replay.
That trader's records are about 2 MB per batch, and replaying them takes about its whole budget. So a change of gateway probably left it behind for good; the run was not repeated.
A trader's own stream now uses a window too, once a page has cost it over 2 ms. The lane keeps batches only while such a stream lags, up to 256 or 128 MiB.
`TestLargeTraderCatchesUpAlthoughItsReplayIsNoFasterThanTheBatches` fails without it.

A stream that waits for the window needs a further batch. If none comes for half a second, it replays.
