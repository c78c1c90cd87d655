# One-machine benchmark runs of release 0.4.0

The machine was a 32-vCPU VM that ran nothing else (AMD EPYC, family 25, Zen 3). Each table used a new VM. Host wait is the total time for which
its vCPUs waited for the host during a run. Latency is settlement latency. Matcher disk bytes are the sum over 7 matchers. Warm-up phases are omitted.

## Workloads at 250,000/s

Commit 0cbe7d4, which precedes the build profile (a38381b). One run each, escrow unless the row says otherwise. No run had a violation, a lost acknowledged
operation or an unchecked batch. Every fault occurred, and every run exited with 0.

| Workload | Seed | Host wait, s | Phase, s | Settled/s | p50 / p99 / p99.9 / max, ms | Failed | Other traders: p99, failed | Failed reads | Gap, ms | Cores: matchers / ledger / gateways / generators / checker | Gateway RSS, MiB | Disk B/operation: matchers / ledger |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `peak_two_flooding` | 18594 | 355 | 60 | 249,771 | 194 / 443 / 633 / 835 | 0 | 450, 0 | 0 | 466 | 6.3 / 2.6 / 2.2 / 4.6 / 1.4 | 595 | 408 / 113 |
| `peak_three_sites` | 25675 | 34 | 60 | 249,784 | 289 / 406 / 428 / 491 | 0 | 407, 0 | 0 | 238 | 7.5 / 1.6 / 2.6 / 5.9 / 1.3 | 599 | 638 / 117 |
| `peak_site_faults`, before the faults | 7510 | 2 | 20 | 246,853 | 273 / 391 / 406 / 421 | 0 | 391, 0 | 0 | 226 | 7.4 / 1.5 / 2.5 / 5.7 / 1.1 | 582 | 633 / 118 |
| the same run, one site partitioned for 20 s | | | 35 | 248,386 | 296 / 618 / 737 / 1,006 | 0 | 678, 0 | 0 | 326 | 7.6 / 1.9 / 2.5 / 5.4 / 1.3 | 596 | 587 / 119 |
| the same run, every node killed for 4 s | | | 10 | 100,920 | 1,960 / 7,471 / 8,405 / 8,921 | 40.5% | 7,446, 45.7% | 38.1% | 6,664 | 5.3 / 3.1 / 2.6 / 10.8 / 0.6 | 596 | 354 / 71 |
| the same run, after the restart | | | 22 | 249,539 | 301 / 460 / 526 / 723 | 0 | 465, 0 | 0 | 236 | 8.2 / 2.8 / 2.9 / 6.0 / 1.8 | 596 | 634 / 142 |
| `peak_40000_connections` | 8127 | 29 | 60 | 249,967 | 197 / 322 / 399 / 539 | 0 | 310, 0 | 0 | 254 | 8.3 / 1.7 / 4.3 / 7.9 / 1.2 | 593 | 579 / 115 |
| `peak_single_signature` | 6979 | 77 | 60 | 246,255 | 254 / 732 / 1,124 / 2,105 | **1.46%** | 652, 0 | 0 | 323 | 12.2 / 2.2 / 3.0 / 6.3 / 1.4 | 643 | 1,264 / 178 |
| `peak_disruptive_clients` | 7346 | 9 | 125 | 249,864 | 164 / 266 / 312 / 385 | 0 | 265, 0 | 0 | 297 | 6.6 / 1.6 / 2.2 / 4.2 / 1.4 | 620 | 654 / 113 |
| `peak --reveal-mode trader` (5% withheld) | 25938 | 5 | 60 | 236,583 | 298 / 400 / 418 / 454 | 0 | 397, 0 | 0 | 216 | 7.3 / 1.4 / 2.2 / 4.2 / 1.2 | 590 | 608 / 120 |
| `peak_killed_gateway` | 28249 | 271 | 35 | 249,928 | 214 / 394 / 472 / 558 | 0 | 399, 0 | 0 | 426 | 7.3 / 1.7 / 2.1 / 4.4 / 1.2 | 595 | 533 / 108 |

- `peak_single_signature` failed 215,601 operations as `overloaded` and 3,604 as `expired`, all of market makers. Latency peaked from second 22 to second 30. The cause was not traced.
- `peak_site_faults` failed 582,736 as `unavailable`, 257,048 as `expired` and 170,531 as `overloaded`, all in the phase that kills every node.
  Reported recovery took at most 6.0 s after the partition and 2.8 s after the restart.
- The flooding matchers of `peak_two_flooding` recovered in 8.5 and 8.9 s, and the killed gateway in 0.5 s.
- The file of `peak_killed_gateway` has only 35 s at full load.

## 1,000,000/s offered: 0.3.0 against a4b0bca

`kiwara bench --workload workloads/peak.json --rate-scale 4 --reveal-mode escrow`, 60 s at full load, in this order. No run had a violation or a failed read, and every run exited with 0.
No run met 500 ms at p99 or 0.1% failed. The median p50 rose from 322 to 368 ms.

| Commit | Seed | Host wait, s | Settled/s | p50 / p99 / p99.9 / max, ms | Failed | `overloaded` / `expired` | Other traders: p99, failed | Gap, ms | Cores: matchers / ledger / gateways / generators / checker | Gateway RSS, MiB | Disk B/operation: matchers / ledger |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 7b85657 | 28457 | 65 | 739,587 | 553 / 2,118 / 2,752 / 2,936 | 25.2% | 14,811,018 / 325,657 | 2,081, 3.2% | 1,322 | 13.4 / 2.8 / 2.1 / 3.4 / 1.6 | 590 | not reported |
| a4b0bca | 23813 | 3 | 988,216 | 396 / 925 / 1,395 / 1,565 | 1.15% | 689,997 / 0 | 849, 0 | 456 | 14.2 / 3.5 / 2.2 / 5.6 / 1.4 | 593 | 354 / 82 |
| 7b85657 | 31869 | 2 | 904,866 | 306 / 1,270 / 1,491 / 1,660 | 9.4% | 5,523,818 / 117,420 | 1,276, 1.0% | 656 | 12.9 / 2.8 / 2.2 / 4.5 / 2.2 | 591 | not reported |
| a4b0bca | 28997 | 8 | 997,526 | 368 / 854 / 1,225 / 1,429 | 0.21% | 127,077 / 0 | 716, 0 | 366 | 14.6 / 3.7 / 2.4 / 5.6 / 1.2 | 591 | 353 / 82 |
| 7b85657 | 23801 | 6 | 871,723 | 322 / 1,493 / 1,684 / 2,396 | 12.8% | 7,365,150 / 297,845 | 1,548, 2.1% | 744 | 12.8 / 2.8 / 2.2 / 4.9 / 2.1 | 586 | not reported |
| a4b0bca | 15500 | 8 | 996,148 | 364 / 770 / 1,376 / 1,561 | 0.135% | 81,040 / 0 | 729, 0 | 365 | 14.5 / 3.8 / 2.5 / 5.6 / 1.3 | 611 | 356 / 82 |

## 250,000/s offered: 92f2009 against 619b6e2

`kiwara bench --workload workloads/peak.json`, 60 s at full load, in this order. There were only two runs of each commit. The reveal modes differ: 92f2009 has only trader
reveals, with 5% withheld, and 619b6e2 uses escrow. No run had a violation, and every run exited with 0. No read failed at 619b6e2; 92f2009 does not report failed reads.

| Commit | Seed | Host wait, s | Settled/s | p50 / p99 / p99.9 / max, ms | Failed | `overloaded` / `unrevealed` | Other traders: p99, failed | Gap, ms | Cores: matchers / ledger / gateways / generators / checker | Gateway RSS, MiB | Disk B/operation: matchers / ledger |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 92f2009 | 7723 | 5 | 154,898 | 968 / 1,862 / 2,458 / 2,722 | 34.6% | 2,256,179 / 2,671,176 | 2,017, 22.1% | 725 | 20.7 / 1.5 / 2.6 / 5.0 / 1.0 | 244 | not reported |
| 619b6e2 | 15420 | 1 | 249,850 | 160 / 259 / 268 / 299 | 0 | 0 / 0 | 256, 0 | 215 | 6.6 / 1.4 / 1.8 / 4.0 / 1.1 | 589 | 564 / 114 |
| 92f2009 | 29938 | 2 | 224,606 | 645 / 1,002 / 1,118 / 1,291 | 5.1% | 13,273 / 715,430 | 998, 4.9% | 517 | 20.0 / 1.5 / 2.7 / 5.1 / 1.2 | 233 | not reported |
| 619b6e2 | 29721 | 1 | 249,985 | 157 / 257 / 266 / 288 | 0 | 0 / 0 | 253, 0 | 220 | 6.1 / 1.3 / 1.8 / 3.8 / 1.0 | 589 | 561 / 114 |

## Not in this series

`overload`, `peak` at 700,000/s, `peak_two_valid_flooding`, `peak_two_dead`, `peak_sweep` and `peak_order_floods` were planned and not run.
