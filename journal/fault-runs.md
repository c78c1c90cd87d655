# The fault table on real processes

`workloads/faults/` has a workload for each row, with the full population at 50,000 operations/s. These were the first runs, one each, on
a 32-core Zen 5 VM that other jobs kept busy. None had a violation.

| Workload | Result |
|---|---|
| `two_matchers_down` | p99 562 ms killed, 629 paused, 698 cut off, 681 slow; longest gap 549 ms; 0.001% failed |
| `two_matchers_lying` | First run: p99 758 ms under `withhold`, a miss, and gap 580 ms. An hour of changes later: at most 541 ms, gap 346 ms, none failed |
| `one_ledger_down` | p99 428 to 480 ms, against 444 before the first fault; gap 229 ms |
| `shard_stalled` | 10 batches pending; gateways grew from 153 to 171 MiB in 60 s; p99 475 ms in the 5 s after the return |
| `three_matchers_down` | Settlement resumed 2.4 s after the restart, and 0.3 s after the partition healed |
| `disks_lost` | First run, at a load average of 70: matcher back after 9.7 s, and 4% of operations failed as unrevealed. Later: 3.3 s, ledger node 1.2 s, none failed |
| `one_gateway_down` | After a kill, the slowest operation settled in 587 ms, and 624 in flight ended unrevealed. A pause or partition takes up to 2.4 s, because the SDK must time out |

Two results were misleading:

- A gateway kill seemed to take 3 s. Operations count in the phase in which they were sent, and the next fault, a pause, began exactly at the
  end of that phase. The faults now begin one second into their phases. Before I saw this I moved the verification of credentials from one
  queue to three; that change was kept, and its gain was not measured by itself.
- `slow-leader` was reported as not observed once it followed `withhold`, apparently because the others still skipped those two as leaders. It now runs first.
