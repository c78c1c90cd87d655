# Bug 1217: alerts missed an outage, and fired on a healthy network

- **Causes.** `KiwaraSettlementStopped` read a gauge that only matchers export, so it had no series once they were down. Ranges of `[1m]` hold one sample at Prometheus's default interval: `changes` is then 0, and `rate` is empty. Only two of 19 rules had a test.
- **Fix.** The rule compares the highest `kiwara_node_batch` of any role with that of 90 s earlier. Instant selectors need no particular interval, and no node runs more than `max_unsettled_batches` ahead. `KiwaraNoNodeAnswers` covers the case without any series. Ranges cover three scrapes, and each `for` two, so that one sample raises nothing.
- **Found while writing a test for every rule.** `increase` misses what a process counts before its first scrape, which is when a ledger node finds damaged records. `KiwaraBacklog` assumed the default `max_unsettled_batches`, and now reads it from a gauge.
- **Rejected.** A gauge of the seconds since the last batch: it is reset by each restart, so nodes that keep restarting would hide a stop.
- **Tests.** `TestEachAlertFiresForItsFaultAlone` runs every rule in `promtool` at 15 s and 1 m. `TestAlertsOfARunningNetwork` uses a real Prometheus at each interval.
