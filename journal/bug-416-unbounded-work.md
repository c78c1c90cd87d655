# Bug 416: work without a bound (partly open)

**Found by** reading.

**Symptom, as the test shows it.** Orders that are placed and cancelled are never throttled. Requests to ledger nodes, long history reads, console downloads and a depth query's offset have no test.

A fix needs a new rules version, because it changes results.

**Expected to fail:** `TestOrdersThatOnlyAddHistoryThrottleTheirSender`.

**Two of the reports are not real.** The queue of long history reads is first in, first out, but the scheduler admits only two scans of one owner at a time, so another's waits for no backlog (`TestLongScanDoesNotWaitForAnotherTradersBacklog`, which passed unchanged).
By reading, a depth query's offset costs at most the book's levels, one page at a time, each of which is charged to the query's owner at the gateway and the ledger.

## Console downloads

A gateway serves 60 requests a second for the console's files, after a burst of 300. Sources take turns, as in TLS handshakes, and a request that has waited for 3 s gets HTTP 429.
**Cost:** at most 20 page loads a second per gateway. **Test:** `TestDownloadsOfOneSourceAreBoundedAndDelayNoOther`.

Orders were not changed. A cost for orders that are cancelled in their own batch is avoided by cancelling one batch later, and a cost for all unfilled orders throttles market makers. That needs a decision on a ratio of orders to trades.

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
