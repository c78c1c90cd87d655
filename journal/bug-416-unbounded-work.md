# Bug 416: work without a bound (open)

**Found by** reading.

**Symptom, as the test shows it.** Orders that are placed and cancelled are never throttled. Requests to ledger nodes, long history reads, console downloads and a depth query's offset have no test.

**No fix has been tried.** A fix needs a new rules version, because it changes results.

**Expected to fail:** `TestOrdersThatOnlyAddHistoryThrottleTheirSender`.
