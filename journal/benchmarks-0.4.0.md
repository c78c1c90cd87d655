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

## After the second pass

An AMD EPYC VM with 32 vCPUs runs every node and the load. Each group of six runs had a fresh VM; rows are in run order. Figures cover the full-load phase;
failure counts, wall time and host wait cover the whole run. Host wait is the time that the vCPUs waited for the host's CPUs, summed over the vCPUs.
M, G and L are the matchers, gateways and ledger.

### 1,000,000/s for 60 s, 7b85657 and 1cb76f6 alternately

`kiwara bench --workload workloads/peak.json --rate-scale 4 --reveal-mode escrow --seed N --json`

The host was heavily contended: 3.0 to 9.2 vCPUs waited on average. The ranges overlap, so these runs neither rank the commits nor measure capacity.
Every run exited with 0 and had no violation, crash or unchecked batch. 7b85657 does not report disk bytes.

| Commit | Seed | Host wait / wall, s | Settled/s | Failed, % | p50 / p99 / p99.9 / max, ms | Other traders: p99, ms / failed, % | Gap, ms | Cores: M / G / L / generator / checker | Gateway RSS, MB | Disk bytes per operation: M / L | Overloaded / expired |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 7b85657 | 13798 | 1,162 / 153 | 557,467 | 41.7 | 453 / 4,440 / 5,087 / 6,718 | 4,456 / 24.6 | 1,312 | 11.42 / 1.93 / 2.59 / 2.84 / 0.93 | 584 | | 23,198,555 / 2,987,414 |
| 1cb76f6 | 4547 | 1,159 / 125 | 322,729 | 67.7 | 576 / 2,687 / 3,211 / 5,835 | 2,769 / 23.8 | 674 | 9.55 / 1.82 / 2.59 / 4.37 / 1.57 | 589 | 527.1 / 106.6 | 40,735,384 / 50,671 |
| 7b85657 | 22633 | 480 / 140 | 651,629 | 32.4 | 332 / 3,269 / 3,973 / 4,817 | 3,281 / 17.0 | 783 | 11.91 / 2.09 / 2.62 / 3.38 / 1.26 | 595 | | 18,012,480 / 1,387,570 |
| 1cb76f6 | 22764 | 866 / 126 | 284,303 | 71.5 | 773 / 2,236 / 2,708 / 3,585 | 2,277 / 16.3 | 568 | 10.66 / 1.88 / 2.63 / 4.80 / 1.99 | 588 | 583.8 / 113.8 | 42,882,647 / 20,830 |
| 7b85657 | 9398 | 703 / 122 | 227,869 | 77.2 | 809 / 1,999 / 2,417 / 5,699 | 2,038 / 32.7 | 611 | 10.17 / 1.89 / 2.14 / 2.73 / 0.76 | 592 | | 45,036,410 / 1,248,821 |
| 1cb76f6 | 16339 | 446 / 149 | 621,681 | 37.8 | 399 / 1,702 / 2,150 / 4,363 | 1,755 / 5.0 | 512 | 12.66 / 2.34 / 3.09 / 5.39 / 3.70 | 585 | 434.2 / 91.2 | 22,674,105 / 1,562 |

### FIX bridge and three workloads, 2592450

`go test ./internal/lab/ratebench -run '^$' -bench 'TraderRate/fix' -benchtime 1x -cpu 4 -duration 60s`

The benchmark has no seed, builds its nodes without PGO and does not run the checker. Every run exited with 0.

| Commit | Host wait / wall, s | Offered orders/s | Failed calls | p1 / p50 / p99, ms | Bridge cores | Bridge RSS, MiB |
|---|---|---|---|---|---|---|
| 2592450 | 42 / 66 | 25,000 | 0 | 78 / 209 / 418 | 1.46 | 736 |
| 2592450 | 24 / 66 | 25,000 | 0 | 67 / 188 / 335 | 1.33 | 761 |
| 2592450 | 60 / 66 | 25,000 | 0 | 73 / 203 / 394 | 1.39 | 783 |

`kiwara bench --workload workloads/NAME.json --seed N --json`, with escrow at 250,000/s, one run each, on the same VM.

Every run exited with 0 and had no violation, crash or unchecked batch. In the first, 2.9 vCPUs on average waited for the host.
The last has 125 s at full load, and all six of its faults occurred.

| Commit | Workload | Seed | Host wait / wall, s | Settled/s | Failed, % | p50 / p99 / p99.9 / max, ms | Other traders: p99, ms / failed, % | Gap, ms | Cores: M / G / L / generator / checker | Gateway RSS, MB | Disk bytes per operation: M / L | Overloaded / expired |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 2592450 | `peak_40000_connections` | 30384 | 361 / 125 | 179,662 | 28.0 | 327 / 3,654 / 5,456 / 6,582 | 3,666 / 0.49 | 458 | 7.31 / 4.65 / 2.23 / 7.95 / 1.26 | 604 | 626.2 / 128.9 | 4,002,126 / 201,970 |
| 2592450 | `peak_single_signature` | 29571 | 10 / 112 | 249,894 | 0 | 198 / 330 / 426 / 776 | 313 / 0 | 263 | 10.70 / 3.33 / 1.88 / 6.36 / 1.62 | 661 | 1,200.8 / 178.0 | 0 / 0 |
| 2592450 | `peak_disruptive_market_maker` | 25743 | 1.5 / 186 | 250,042 | 0 | 160 / 263 / 300 / 376 | 263 / 0 | 294 | 5.92 / 1.70 / 1.37 / 3.54 / 1.53 | 605 | 643.6 / 120.5 | 0 / 0 |

### `peak`, 92f2009 and 21db37f, one run each

`kiwara bench --workload workloads/peak.json --seed N --json`

Both runs exited with 0 and had no violation, crash or unchecked batch. They differ in reveal mode and in host wait (3.3 and 0.01 vCPUs on average),
so the difference is not due to the code alone. 92f2009 does not report disk bytes.

| Commit | Reveal mode | Seed | Host wait / wall, s | Settled/s | Failed, % | p50 / p99 / p99.9 / max, ms | Other traders: p99, ms / failed, % | Gap, ms | Cores: M / G / L / generator / checker | Gateway RSS, MB | Disk bytes per operation: M / L | Overloaded / unrevealed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 92f2009 | trader | 14675 | 292 / 88 | 69,375 | 70.0 | 1,446 / 9,699 / 11,158 / 11,236 | 8,749 / 50.6 | 1,143 | 17.68 / 2.54 / 1.33 / 4.94 / 0.75 | 246 | | 7,011,494 / 2,961,194 |
| 21db37f | escrow | 20442 | 1.4 / 109 | 249,951 | 0 | 159 / 261 / 275 / 362 | 256 / 0 | 222 | 5.51 / 1.62 / 1.30 / 3.41 / 1.14 | 591 | 538.3 / 113.9 | 0 / 0 |

Not run, for lack of time: two more pairs of this comparison, `peak_two_valid_flooding` on one core, `peak_two_dead`,
trader reveals at 800,000/s, and `peak_single_signature` at 400,000/s.

### 1,000,000/s on an otherwise idle Zen 5 VM, alternately

Its host's wait time is not known. 7b85657 checks during the load and 21db37f after it, which leaves the latter about two more cores. In the second pair 0.3.0 had the lower
median, 242 against 334 ms: it bundled 6.3 operations per signature against 5.0, and cleared in 44 ms against 62. The five workers per matcher (a017ad6) may cause the latter; they were never compared with seven.

| Commit | Workload | Seed | Phase, s | Settled/s | Failed, % | p50 / p99 / p99.9 / max, ms | Gap, ms | Cores: M / G / L / generator / checker | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 21db37f | peak | 15886 | 60 | 996,815 | 0.000 | 364 / 698 / 902 / 1046 | 330 | 13.9 / 3.2 / 3.9 / 7.2 / 3.8 | 0 |
| 7b85657 | peak | 29062 | 60 | 915,268 | 7.342 | 465 / 4039 / 6250 / 6742 | 437 | 13.9 / 2.4 / 3.4 / 3.3 / 1.7 | 0 |
| 21db37f | peak | 18090 | 60 | 999,997 | 0.000 | 334 / 580 / 678 / 935 | 352 | 13.4 / 3.2 / 3.8 / 7.1 / 3.1 | 0 |
| 7b85657 | peak | 4999 | 60 | 999,736 | 0.000 | 242 / 484 / 660 / 900 | 371 | 11.9 / 2.5 / 2.7 / 5.4 / 2.5 | 0 |
| 21db37f | peak | 26469 | 60 | 997,139 | 0.000 | 282 / 491 / 581 / 770 | 292 | 13.1 / 3.3 / 3.6 / 7.3 / 2.9 | 0 |
| 7b85657 | peak | 20748 | 60 | 935,580 | 1.222 | 315 / 2056 / 4686 / 4833 | 377 | 13.2 / 2.4 / 3.2 / 3.6 / 1.9 | 0 |

### Other rows of `docs/benchmarks.md`

They predate the last commits. Each topic's entry has its runs: `overload` at 2c13b09 (`flow-control.md`), the sweep and the tenfold population at d806592, the floods and disruptive clients at 3bd3366 to 64eae85
(`flooding-matchers.md`), the sites at 30611d4 and 35fed74 (`sites.md`), and 40,000 connections for 15 s at 86668c5 (`message-cost.md`). The Go and TypeScript rates ran side by side at 91594de. Trader reveals are from 0cbe7d4.

## Runs on Zen 5

One machine with 32 vCPUs, escrow, 60 s at full load. The host took 0.2 to 1 vCPU. No run had a violation.

| Commit | Workload | Seeds | p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|---|
| e1db9bf | `peak_40000_connections` | 279622652 | 270 | 218 | 0 |
| e1db9bf | `peak_single_signature` | 5220483 | 303 | 317 | 0 |
| e1db9bf | `peak_two_dead` | 2939115015 | 279 | 244 | 0 |
| a548eb4 | `peak_two_flooding` | 2048527974, 972926218, 112467072 | 246, 252, 245 | 215, 241, 215 | 0 |
| a548eb4 | `peak_two_valid_flooding` | 148698436, 311473942, 117229489 | 252, 256, 254 | 234, 240, 252 | 0 |
| a548eb4 | 1,000,000/s | 2960513850, 3173712138, 714919111 | 556, 708, 395 | 316, 496, 301 | 0, 0.16%, 0 |

On a548eb4, runs of `peak_disruptive_market_maker` (seeds 1398318027 and 129325929) were stopped after 150 s, before their reports.

## Alternating runs against the first two versions

32 Zen 3 vCPUs that ran nothing else, 250,000/s for 60 s. The old versions have only trader reveals, and the new ones used escrow, so the difference includes the mode.

| Workload | Commit | p99, ms | Failed, % | Other figures |
|---|---|---|---|---|
| `peak` | f114cb7 | 263, 260, 266 | 0 | 250,000/s settled on 8.3 to 9.0 cores |
| `peak` | 92f2009 | 1,712, 6,742, 7,209 | 41, 52, 57 | 140,000, 111,000 and 99,000/s settled on 22.3 to 23.0 cores |
| `peak_40000_connections` | bd69035 | 285, 302, 279 | 0 | p50 177, 186, 173 ms; 10.8 to 11.4 cores |
| `peak_40000_connections` | 6e720e5 | 424, 516, 447 | | |
| `peak_single_signature` | bd69035 | 314, 320, 347 | 0 | About 14.2 cores |
| `peak_single_signature` | 6e720e5 | 984, 877, 1,106 | 13, 7, 6 | |

## Zen 5 with a busy host, e87784e and f114cb7

The host took 8 vCPUs or more at times. The runs lasted 60 s. None had a violation, and nothing failed unless stated.

| Workload | p99, ms | Remarks |
|---|---|---|
| `peak_40000_connections` | 643, 289 at e87784e; 259, 3,510 at f114cb7 | The third had p50 158 ms on 9.4 cores. In the fourth, 65% failed while the host took much CPU time |
| `peak_single_signature` | 664, 5,055 | In the second, 0.16% expired when the host slowed late in the run |
| `peak_two_lying` | 274, 268, 257 | |
| `peak_two_wrong_shares` | 264, 259, 258 | |
| `peak_two_dead` | 353, 276, 260 | The first run's slow orders fell into the two matchers' catch-up |
| `peak_distant_traders` | 437, 430, 445 | |
| `peak_gateway_stalls`, 22 pauses | 473, 415, 400 | |
| The same with trader reveals | 441 in 35 s; 437 | No honest fee. 1.1% unrevealed in the second |
| `peak_disruptive_market_maker` | 256, 315 | Gaps of 358 and 439 ms |
| Trader reveals: `flood`; `valid-flood`; disruptive clients; the market maker | 381; 473; 430; 324 | No honest fee |
| Trader reveals at 800,000/s | 890 | 750,000/s settled, 1.2% failed |
| `overload` at three times its rates | 1,047, 4,317 | 622,000 and 588,000/s settled. In the second, 30% of the small traders' operations failed |

## Zen 5 at 130a4f9

One machine with 32 vCPUs, escrow, 60 s at full load, in the order of the seeds. The host took 0.2 to 2 vCPUs. No run had a violation or lost an acknowledged operation.

| Workload | Seeds | p99, ms | Longest gap, ms | Failed |
|---|---|---|---|---|
| `peak` | 23675, 31240, 29795 | 262, 247, 255 | 218, 225, 215 | 0 |
| `peak_40000_connections` | 8212, 22577, 10652 | 268, 264, 254, at p50 163, 161, 154 | 217, 222, 212 | 0 |
| `peak_two_dead` | 30018, 30918, 10383 | 291, 278, 265 | 261, 256, 244 | 0 |
| `peak_single_signature` | 22818, 14424, 29974 | 307, 1,485, 269 | 242, 1,211, 261 | 0, 0.46%, 0 |
| The same again, while sampling the disk's counters | 11671, 28109, 19879 | 281, 275, 277 | 229, 367, 233 | 0 |
| `peak_disruptive_market_maker` | 18710, 13381, 5388 | 248, 268, 246 | 316, 323, 317 | 0 |
| 1,000,000/s | 15115, 12583, 3131 | 1,025, 525, 1,468 | 570, 378, 1,001 | 2.5%, 0, 11% |

**The virtual disk slows after 15 to 20 GB.** Without Kiwara, seven threads that wrote and synced 343 MB/s in all took at most 28 ms per write for 44 s, and then 69 to 131 ms in each second's worst case.
With seed 3131, the device's mean write time was under 1 ms until second 42, and the slowest order of most seconds took under 420 ms. From second 44 the mean was 4 to 34 ms, and the slowest orders took 0.7 to 2.2 s.
Seed 15115 had the same step at second 51, and also three slow seconds early with a fast disk. Seed 14424 has no such samples. Its stalls came at seconds 47 and 59,
and a vote's sync took 116 ms at p99 against 9 with seed 22818, so I infer the same cause.

### Trader reveals are slower than in 0.2.0

Alternating runs on the same machine. Nothing failed, and no honest trader paid a fee. The host took more time from the new version in five of the six pairs.

| Workload | Commit | p99, ms | p50, ms | Cores |
|---|---|---|---|---|
| `peak` | 6e720e5 | 398, 389, 378 | 290, 285, 279 | 6.2 to 7.0 |
| `peak` | 130a4f9 | 406, 390, 417 | 295, 286, 289 | 7.9 to 8.5 |
| `peak_40000_connections` | 6e720e5 | 421, 400, 422 | 301, 291, 296 | 9.3 to 9.8 |
| `peak_40000_connections` | 130a4f9 | 485, 478, 426 | 339, 329, 308 | 10.3 to 11.2 |

With 40,000 connections, the median acknowledgment took 140 to 155 ms instead of 129 to 139. Ordering a cut took 9 to 16 ms instead of 6 to 9, and a close 5 to 11 instead of 4. The cause was not traced.

## The manual of 0.4.0 and 0.5.0

These are the figures that `docs/benchmarks.md` gave until release 0.6.0, with the targets of that time. † marks Zen 5, and * a run in which other work or the host took CPU time.

### One machine

An AMD EPYC VM with 32 vCPUs (Zen 3, or Zen 5 where marked †) runs every node and the load. Cores are those of the matchers, gateways and ledger.
Where marked *, other work or the host took CPU time.

| Workload | Settled, 1,000/s | p99, ms | Failed, % | Cores | Target |
|---|---|---|---|---|---|
| `peak`† | 250 | 247 to 262 | 0 | 6.9 to 7.2 | 6 cores: missed |
| The same, alternating with the next row | 250 | 260 to 266 | 0 | 8.3 to 9.0 | |
| The first version, with trader reveals | 99 to 140 | 1,712 to 7,209 | 41 to 57 | 22 to 23 | |
| 1,000,000/s† | 886 to 1,000 | 525 to 1,468 | 0 to 11 | 15.2 to 16.1 | 500 ms: missed |
| The same on another host, alternating with the next row† | 997 to 1,000 | 491 to 698 | 0 | 20.0 to 21.0 | |
| 0.3.0† | 915 to 1,000 | 484 to 4,039 | 0 to 7.3 | 17.1 to 19.7 | |
| 1,000,000/s while the host takes 3 to 9 vCPUs* | 284 to 622 | 1,702 to 2,687 | 38 to 72 | 14.0 to 18.1 | |
| `overload`: 1,500,000/s for 27 s | 1,062 | 891 | None of small traders | | 700 ms: missed |
| The same at 3,000,000/s | 904 | 1,894 | 3.5 of small traders | | 700 ms and none failed: missed |
| Trader reveals, 5% withheld† | 237 | 390 to 417 | 0 | 7.9 to 8.5 | Missed. 0.2.0, alternately: 378 to 398 ms |
| The same with 40,000 connections† | 237 | 426 to 485 | 0 | 10.3 to 11.2 | Missed. 0.2.0: 400 to 422 ms |
| Trader reveals at 800,000/s†* | 750 | 890 | 1.2 | | 500 ms: missed |
| `peak_40000_connections`† | 250 | 254 to 268 | 0 | 8.7 to 9.4 | 275 ms: met. 8 cores: missed |
| The same on Zen 3 | | 279 to 302 | 0 | 10.8 to 11.4 | Missed. 0.2.0, alternately: 424 to 516 ms |
| `peak_single_signature`, six runs† | 250 | 269 to 307; once 1,485 | 0; once 0.46 | 10.8 to 11.3 | 325 ms: met in five |
| The same on Zen 3 | | 314 to 347 | 0 | 14.2 | Met in two. 0.2.0, alternately: 877 to 1,106 ms |
| `peak_two_dead`† | 250 | 265 to 291 | 0 | 7.2 to 7.5 | 350 ms: met |
| `peak_two_lying`; `peak_two_wrong_shares`†* | | 257 to 274; 258 to 264 | 0 | | 350 ms: met |
| `peak_tenfold_population` | 249 | 290 | 0 | | 300 ms: met. A snapshot's pause of 5 ms: missed, 12 at p99 |
| `peak_two_flooding`; `peak_two_valid_flooding`† | 249 | 245 to 252; 252 to 256 | 0 | | 350 ms, gap of 400 ms: met |
| The latter at 1,000/s, with the correct nodes on one core, six runs† | | 383 to 1,337 | 0 | | 600 ms: met in four. Slower cores collapse. `flood`: 353 to 393 ms |
| `peak_disruptive_clients`†* | | 272 to 299 | 0 | | 350 ms, gap of 400 ms, gateway RSS of 1 GiB: met |
| `peak_disruptive_market_maker`† | 250 | 246 to 268 | 0 | 7.5 to 8.5 | 500 ms, gap of 400 ms: met |
| `peak_sweep`† | 249 | 264 to 273 | 0 | 7.2 | Gap of 700 ms: met, 406 to 474 |
| `peak_distant_traders`†* | | 430 to 445 | 0 | | 460 ms: met |
| `peak_gateway_stalls`†* | | 400 to 473 | 0 | | 550 ms: met |
| `peak_site_faults`: a site's loss and return, 35 s†* | | 487 | 0 | | 600 ms, gap and slowest order: met |
| The same: from 6 s after a restart of every node, 22 s†* | | 1,374 | About 9 | | Within 10% of the earlier 429 ms: missed |

At 1,000,000/s the nodes and the load keep about 28 vCPUs busy. The shared virtual disk can slow tenfold after 15 to 20 GB, as in the worst runs there and probably with single signatures.
A matcher writes 62 bytes per operation at 1,000,000/s and 66 at 700,000/s (target 55). Its chunks and keys alone take about 56.

### Separate machines

The machines are Zen 5 VMs, whose speeds vary with their hosts' load. Their traffic crosses user-space tunnels on their own cores.
These rows have 7 matchers and 8 gateways of 8 cores, and 32 ledger processes on 8 machines of 4 cores.
[workloads.md](../docs/workloads.md#an-existing-cluster-and-generators-on-other-machines) has the commands.

| Offered/s | Settled, 1,000/s | p99, ms | Failed, % | Cores: each matcher, each gateway, whole ledger | Target |
|---|---|---|---|---|---|
| 1,000,000, two runs | 999 | 315 and 328 | 0 | 2.1, 0.6, 3.5 | 325 ms: met in one |
| The same for 300 s, disks capped at 125 MiB/s and 3,000 IOPS | 1,000 | 378 | 0 | 2.6, 0.6, 4.0 | 375 ms: missed. The slowest order took 595 ms |
| 2,000,000, two runs | 1,998 and 1,999 | 484 and 430 | 0 | | 500 ms: met, but 532 to 4,661 on other hosts |
| 3,000,000, two runs | 2,496 and 2,348 | 5,800 and 6,046 | 11 and 15 | | 500 ms: missed |
| 1,500,000 with trader reveals, two runs | 1,420 and 1,415 | 490 and 454 | 0.27 | | 550 ms: met. 0.1% failed: missed, and honest traders paid fees |

At 2,000,000/s, accepting the keys takes 20 ms and then clearing 37 ms at the median. In the runs above 4 s, the market makers' backlog never drained.
The checker, on 8 cores, reports 38 to 58 s after such a run.

Ramps with 12 s steps, which overstate the sustained rate, held a p99 of 500 ms up to:

| Matcher cores | 2 | 4 | 8 | 8 |
|---|---|---|---|---|
| Gateways | 8 | 8 | 4 | 2 |
| Operations/s | 900,000 | 1,250,000 | 2,000,000 | 500,000 |

| 250,000/s at three sites of 30 to 80 ms, 0.1% loss | Result | Target |
|---|---|---|
| No fault | p99 of 412 to 501 ms, none failed | 430 ms: met in two runs of four |
| A site's loss and return, 35 s | p99 of 468 to 507 ms, slowest 1.3 to 1.4 s, gap up to 362 ms, none failed | 600 ms and 1.5 s: met |
| Power loss on every node for about 3 s | A gap of 4.8 to 5.1 s. From 5 to 9 s after the start, p99 is 456 to 774 ms, against 454 to 516 before | 2 s and within 10%: met in two runs of three |

| 250,000/s at one site, none failed | Result | Target |
|---|---|---|
| One gateway paused and one killed | p99 of 281 ms, slowest 749 ms | 500 ms and 1 s: met |
| Matchers paused, killed and wiped, and a ledger machine wiped | p99.9 of 293 ms | 500 ms: met |
| Traders 80 ms away with 0.5% loss | p99 of 492 to 522 ms | 600 ms: met |
| 30 minutes | Only the ledger's RSS grew, by up to 1.7% | Flat |

### One trader's rate

`go test ./internal/lab/ratebench -run '^$' -bench TraderRate -benchtime 1x -cpu 4` runs one provisioned trader on four threads. The target is a p99 of 350 ms with none failed.

| Interface | Orders/s | p99, ms |
|---|---|---|
| Go, one call per order* | 100,000 | 234 to 242 |
| TypeScript `placeOrder`* | 25,000 | 246 to 252 |
| REST, one order per request | 10,000 | 222 to 224 |
| REST, 100 orders per request | 100,000 | 264 to 268 |
| FIX* | 25,000 | 276 to 300 |

### Components

These runs last seconds.

| Benchmark | Result | Target |
|---|---|---|
| `ApplyBatch` in `internal/clearing/exchange`: 200,000 operations | Zen 3: 101 ms on one thread and 42 on 8. Zen 5, replayed: 111 and 15 to 16 | 20 ms on 8: met only on Zen 5 |
| `Matcher` in `internal/matcher/pipeline`: recorded chunks to results on Zen 5 | 6.6 to 6.9 million/s on 8 threads, and the same on 32 | 6 million: met. 2.5 times the rate on 8: missed |

### Archive

A statement of 88 rows from pruned batches takes 0.45 to 0.6 s at 100 ms per store request, and at most 1.8 s while one of two stores misbehaves.
On 0.3.0, whose envelopes are larger, two directory stores at the peak cost 2 to 5 ms at p99, and 3.7 to 6.1% of the nodes' CPU time.
Each stored 13.5 bytes of results and 83 of inputs per operation. `kiwara audit` ran at 9 times real time, or 16 with four replays.

```sh
kiwara bench --workload workloads/peak.json --archive --archive-retention 50 --archive-snapshot-stride 1
```
