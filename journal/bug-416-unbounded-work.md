# Bug 416: work without a bound

**Found by** reading.

**Symptom, as the test shows it.** Orders that are placed and cancelled are never throttled. Requests to ledger nodes, long history reads, console downloads and a depth query's offset have no test.

The orders are [fixed in rules 5](#the-volume-debt).

**Two of the reports are not real.** The queue of long history reads is first in, first out, but the scheduler admits only two scans of one owner at a time, so another's waits for no backlog (`TestLongScanDoesNotWaitForAnotherTradersBacklog`, which passed unchanged).
By reading, a depth query's offset costs at most the book's levels, one page at a time, each of which is charged to the query's owner at the gateway and the ledger.

## Console downloads

A gateway serves 60 requests a second for the console's files, after a burst of 300. Sources take turns, as in TLS handshakes, and a request that has waited for 3 s gets HTTP 429.
**Cost:** at most 20 page loads a second per gateway. **Test:** `TestDownloadsOfOneSourceAreBoundedAndDelayNoOther`.

## Requests to ledger nodes

**Cause,** by reading. Each of a ledger node's read queues held 1,024 requests of any size. A query may have 4 MiB, so a faulty gateway could make one queue retain several GiB.

**Fix.** A read takes one of the 1,024 slots, and another for each 64 KiB of its decoded lists. Eviction compares slots, so large requests displace no small one. A queue retains at most 64 MiB of lists.
Replies were bounded already: in memory by the connection's send queue, and in rate by the peer's fair share of the readers' time.

**Cost.** Fewer large queries can wait. **Test:** `TestLargeRequestsAreBoundedInBytesAndDisplaceNoSmallOne`. It was not run on real processes.

## Attempt that failed

Two changes of the history rule's cost under rules 4 made the expected failure pass. Each ran on the clearing code with `workloads/peak.json`, for 60 batches and three seeds.

| Cost | At the peak | Why it was withdrawn |
|---|---|---|
| An order and its cancel cost 2 | No market maker's debt grew | Unfilled `one_batch` orders add history too, and 200 batches of them were not throttled |
| Every operation costs 1 | The largest trader's debt grew by 11,500 per batch | At that rate it is throttled after 73 s, from 12,500 operations per batch to 1,024 |

A credit of 2 per fill would spare that trader, which has 11,100 fills per batch. That is a ratio of orders to trades, and was not built: it would throttle a market maker whose quotes nobody takes,
which clearing cannot tell from a trader that fills the disks. Nor does any throttle end the growth, since it lowers a default trader's 8,192 slots only to 1,024. `quota_slots` can do that already. Only a fee would make the history cost something.

## The volume debt

The failed attempt asked clearing to tell a market maker from a trader that fills the disks. It cannot, but the administrator already does: a market maker has a raised `quota_slots`.
So under rules 5 every operation of any other trader counts, whatever its result, against the same `history_rate`. No mix of placing, cancelling, `one_batch` orders or failures avoids it.
A default trader's lasting rate falls from 8,192 operations per batch to 1,024, which is 2% of the reference load, and the administrator can lower it to 1 without lowering that trader's bursts to the same.

| Option | Decision |
|---|---|
| A credit for fills, as in a ratio of orders to trades | Two accounts of one trader can cross one lot for a fee of one unit, so the credit is nearly free, and each fill adds history too |
| One debt with the present bound of 64 rates | A broker would be throttled after 10 batches at its default quota, which would make that quota meaningless |
| One debt with the new bound | Simpler, but a flood of failures would last 128 times as long, and traders with a raised quota would have no throttle at all |
| A fee per order | It needs a price that suits every venue, and an answer for a trader that cannot pay, which is this throttle again |

**Cost.** A trader without a raised quota that averages over 1,024 operations per batch is throttled to that, at the earliest after 1,171 batches. No reference workload has one. A matcher snapshot of rules 5 has one more byte per trader.

**Tests.** `TestOrdersThatOnlyAddHistoryThrottleTheirSender` was expected to fail before. It now also restores a snapshot before each batch. `TestVolumeThrottlesEveryTraderWithoutARaisedQuota` compares clearing with the checker's model.

**What is inherent.** P1 and P5 require a lasting record of each admitted operation. A trader that quotes at prices which nobody takes, and one that only means to fill the disks, can send the same operations and get the same results.
So a rule that lets the first send r operations per batch without a fee lets the second add r records per batch. Only r can be chosen.
