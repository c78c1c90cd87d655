# Bug 416: work without a bound (open)

**Found by** reading.

**Symptom, as the test shows it.** Orders that are placed and cancelled are never throttled. Requests to ledger nodes, long history reads, console downloads and a depth query's offset have no test.

**No fix has been tried.** A fix needs a new rules version, because it changes results.

**Expected to fail:** `TestOrdersThatOnlyAddHistoryThrottleTheirSender`.

**Two of the reports are not real.** The queue of long history reads is first in, first out, but the scheduler admits only two scans of one owner at a time, so another's waits for no backlog (`TestLongScanDoesNotWaitForAnotherTradersBacklog`, which passed unchanged).
By reading, a depth query's offset costs at most the book's levels, one page at a time, each of which is charged to the query's owner at the gateway and the ledger.
