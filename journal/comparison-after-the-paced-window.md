# Comparison with 0.5.0 after the paced window

The paced window replaced the flow control of 0.5.0. These runs compare it with the [baseline](baseline-0.5.0.md), commit 461019ea.

The two commits alternated on a fresh 32-vCPU AMD EPYC VM (CPU family 25) for each section, baseline first, with escrow and a random seed. Every run is listed.
Both ran with `--ledgers 6`. That is today's default, and the baseline's is 32, so its figures here are not those of earlier entries.

- *Wait* is the time that the VM's vCPUs waited for their host, summed over the run. Only `surges` had a mostly quiet host.
- *Settled* is in thousands of operations per second. The divisor is the phase's duration or the time over which its operations settled, whichever is longer.
- *Failed* is the percentage of all operations / small traders' operations / cancels. The *p99* is of all operations / small traders' operations, in ms.
- *Cores* are those of the matchers / gateways / ledger. *Disk* is the bytes that the matchers wrote per settled operation, divided by seven.

## Targets

| Target | Outcome |
|---|---|
| Twice capacity: at most 0.1% of cancels fail | Met at 2,000,000/s: none failed |
| Twice capacity: at most 0.1% of small traders' operations fail, at a p99 of 1 s | **Missed** at 2,000,000/s, which is 2.3 to 2.6 times the settled rate: 0.7 to 1.4%, at 1.0 to 1.6 s |
| Twice capacity: 90% of capacity settles | Not established: the capacity of these 20 CPUs was not measured by itself |
| Up to ten times capacity: 90% of capacity settles | **Missed**: 4,000,000/s settles 72 to 84% of what 2,000,000/s does |
| Up to ten times capacity: cancels, fairness, gap and RSS | Met up to 4,000,000/s, about five times the settled rate: at most 2.2% of cancels failed, small traders failed less than the average, the longest gap was 508 ms, and RSS grew by at most 10% |
| Nothing fails from 2 s after an overload, or 3 s after a larger one | Met. One run had failures in the third second after 4,000,000/s |
| The p99 returns to within 20% of its value before | Met, but only against a value before of 451 to 545 ms, which is itself high. Against the 290 ms of the best phases, six of nine recoveries miss it |
| 50 ms batches, 250,000/s: 90 ms and 12 cores | Not measured: the host was starved |
| 200 ms batches: all of 1,000,000/s at 400 ms | **Missed**: at best 814,000/s at 1,868 ms, on a busy host |
| A matcher writes 70 bytes per operation at the peak | **Missed** in the one run with 50 ms batches (93), and at 400,000/s of `surges` (79 to 81). Not measured at 250,000/s with 200 ms batches |

Not measured either: `surges` with `low-latency`, the streams' lag, outages, floods, starved or stopped matchers, the highest rate within 150 ms, `peak` at 250,000/s with 200 ms batches, `nearby_site_faults` and separate machines.

## `surges`, default preset

The candidate is 25b3319c, which precedes ad54548b's change to the window.

```sh
kiwara bench --workload workloads/surges.json --ledgers 6 --node-cpus 0-19 --generator-cpus 20-31 --json --seed $RANDOM
```

| Run | Commit; wait, s; seed | Longest gap, ms | A matcher's peak RSS, MiB: first phase, last | Expired | Unanswered | Violations |
|---|---|---|---|---|---|---|
| B1 | Baseline; 20; 15474 | 5,769 | 1,792, 3,143 | 228,873 | 197 | 35 |
| B2 | Baseline; 71; 7446 | 2,861 | 1,796, 4,509 | 296,190 | 2,042,568 | 296,335 |
| B3 | Baseline; 7; 24177 | 4,109 | 1,792, 4,007 | 87,739 | 483,691 | 153,293 |
| C1 | 25b3319c; 7; 8520 | 444 | 1,793, 1,876 | 369,719 | 0 | 0 |
| C2 | 25b3319c; 3; 17883 | 480 | 1,792, 1,913 | 389,694 | 0 | 0 |
| C3 | 25b3319c; 2; 4284 | 508 | 1,796, 1,895 | 248,197 | 0 | 0 |

Each baseline run exited with an error, for its violations and because some connection never saw the last 149 or 150 batches. **The violations were not traced, and their kinds were not recorded.**
The baseline's earlier runs, with 32 ledger processes, had none. No run of either commit counted an operation as acknowledged and lost.

| Offered | Run | Settled | Failed, % | p99, ms | Cores | Disk |
|---|---|---|---|---|---|---|
| 400,000/s, before any surge | B1 | 252 | 0 / 0 / 0 | 378 / 391 | 9.4 / 2.4 / 1.5 | 96 |
| | B2 | 348 | 0 / 0 / 0 | 329 / 337 | 9.0 / 2.5 / 1.3 | 91 |
| | B3 | 350 | 0 / 0 / 0 | 309 / 317 | 8.7 / 2.4 / 1.2 | 91 |
| | C1 | 380 | 0 / 0 / 0 | 456 / 564 | 8.2 / 2.2 / 1.2 | 81 |
| | C2 | 381 | 0 / 0 / 0 | 451 / 539 | 8.3 / 2.2 / 1.2 | 80 |
| | C3 | 382 | 0 / 0 / 0 | 545 / 594 | 8.2 / 2.2 / 1.2 | 79 |
| 3,000,000/s for 1 s | B1 | 1,989 | 33.7 / 1.2 / 4.8 | 6,013 / 5,980 | 15.4 / 3.1 / 0.5 | |
| | B2 | 912 | 43.6 / 0.2 / 5.1 | 1,991 / 1,962 | 14.7 / 2.7 / 0.7 | |
| | B3 | 1,040 | 43.2 / 0.2 / 4.0 | 1,868 / 1,708 | 15.6 / 2.6 / 0.9 | |
| | C1 | 737 | 46.6 / 0.5 / 0 | 1,755 / 1,325 | 14.0 / 2.7 / 1.8 | |
| | C2 | 806 | 41.9 / 0.2 / 0 | 1,640 / 1,169 | 13.8 / 2.7 / 1.8 | |
| | C3 | 826 | 45.3 / 0.8 / 0 | 1,737 / 1,321 | 14.4 / 2.6 / 1.7 | |
| 2,000,000/s for 15 s | B1 | 513 | 74.3 / 15.7 / 49.3 | 1,653 / 1,659 | 12.0 / 2.1 / 4.9 | 94 |
| | B2 | 510 | 74.5 / 26.2 / 53.7 | 2,171 / 2,089 | 12.5 / 2.2 / 2.8 | 91 |
| | B3 | 716 | 64.2 / 7.8 / 44.7 | 1,819 / 1,735 | 14.3 / 1.9 / 2.9 | 84 |
| | C1 | 871 | 53.5 / 1.4 / 0 | 3,514 / 1,563 | 13.6 / 2.1 / 3.0 | 60 |
| | C2 | 782 | 58.9 / 0.7 / 0 | 2,642 / 1,194 | 12.8 / 2.0 / 2.7 | 63 |
| | C3 | 826 | 56.7 / 0.7 / 0 | 2,138 / 1,037 | 13.2 / 2.1 / 2.7 | 63 |
| 4,000,000/s for 10 s | B1 | 157 | 90.0 / 69.6 / 77.0 | 7,709 / 7,455 | 14.0 / 2.3 / 3.4 | 93 |
| | B2 | 577 | 84.3 / 59.9 / 73.8 | 9,617 / 9,536 | 14.2 / 2.7 / 1.5 | 68 |
| | B3 | 524 | 86.6 / 61.3 / 78.2 | 8,634 / 8,700 | 15.2 / 2.3 / 1.9 | 78 |
| | C1 | 628 | 82.0 / 39.6 / 2.2 | 5,480 / 3,691 | 11.9 / 2.6 / 2.7 | 68 |
| | C2 | 656 | 82.1 / 38.3 / 0.3 | 5,210 / 3,146 | 12.1 / 2.6 / 2.6 | 70 |
| | C3 | 670 | 81.4 / 36.6 / 1.3 | 5,423 / 3,076 | 12.7 / 2.7 / 2.8 | 72 |

Each surge is followed by 400,000/s. Each cell has the share of all operations that failed in the first 2 s, and then the share and the p99 in ms of the next 6 s (8 s after the last surge).

| Run | After 3,000,000/s | After 2,000,000/s | After 4,000,000/s |
|---|---|---|---|
| B1 | 61%; 60%, 4,612 | 45%; 3.8%, 1,790 | 89%; 8.1%, 577 |
| B2 | 67%; 11%, 996 | 31%; 0%, 2,937 | 90%; 74%, 1,554 |
| B3 | 67%; 0.9%, 400 | 22%; 0%, 1,722 | 81%; 28%, 624 |
| C1 | 20%; 0%, 443 | 23%; 0%, 401 | 57%; 0.07%, 400 |
| C2 | 19%; 0%, 444 | 20%; 0%, 528 | 40%; 0%, 290 |
| C3 | 28%; 0%, 293 | 9%; 0%, 354 | 36%; 0%, 286 |

The candidate settles more under sustained overload, protects cancels and recovers sooner. Three figures are worse, and their causes were not traced:

- Before any surge, the p99 at 400,000/s is 451 to 545 ms against 309 to 378. That phase includes the step from 50,000/s and ends at the first surge.
- At 2,000,000/s, the p99 of all operations is 2.1 to 3.5 s against 1.7 to 2.2.
- Of the surge of 1 s, 737,000 to 826,000/s settle against 912,000 or more, although a similar share fails.

## `peak` with 50 ms batches

**These runs say nothing about speed**, because the host withheld 9 to 56% of the vCPUs' time. `timeout` ended three of them after 85 s, before they reported.

```sh
kiwara bench --workload workloads/peak.json --preset low-latency --time-scale 0.5 --ledgers 6 --json --seed $RANDOM
```

| Commit; wait, s; seed | Settled of 250 | Failed, % | p99, ms | Longest gap, ms | Cores | Disk |
|---|---|---|---|---|---|---|
| Baseline; 1,548 | No report | | | | | |
| Baseline; 469; 7968 | 242 | 3.1 / 0.01 / 0.03 | 722 / 740 | 260 | 10.8 / 3.4 / 1.5 | 125 |
| Baseline; 819; 193 | 72 | 71.2 / 9.3 / 2.4 | 1,360 / 1,356 | 586 | 9.4 / 2.4 / 1.3 | 207 |
| 12115a1e; 1,240 | No report | | | | | |
| 12115a1e; 466 | No report | | | | | |
| 12115a1e; 249; 23443 | 249 | 0 / 0 / 0 | 819 / 867 | 146 | 11.0 / 2.7 / 1.9 | 93 |

None of the three reports had a violation.

## `peak` at 1,000,000/s, default preset

The figures are of the 20 s at 1,000,000/s. No CPUs were reserved, and no run had a violation.

```sh
kiwara bench --workload workloads/peak.json --rate-scale 4 --time-scale 0.33 --ledgers 6 --json --seed $RANDOM
```

| Commit; wait, s; seed | Settled | Failed, % | p50, ms | p99, ms | Longest gap, ms | Cores | Disk | p99 of the 3 s at 200,000/s before, ms |
|---|---|---|---|---|---|---|---|---|
| Baseline; 78; 6261 | 758 | 24.1 / 0.002 / 2.4 | 445 | 1,301 / 911 | 559 | 15.5 / 2.3 / 2.7 | 78 | 282 |
| Baseline; 99; 32335 | 634 | 34.4 / 0.3 / 20.4 | 485 | 1,835 / 1,909 | 456 | 14.0 / 2.1 / 2.4 | 79 | 271 |
| Baseline; 344; 3701 | 489 | 51.1 / 2.8 / 28.9 | 583 | 1,905 / 1,417 | 529 | 12.7 / 1.8 / 2.0 | 95 | 645 |
| 7e91bd6e; 363; 12106 | 466 | 50.4 / 3.6 / 0.1 | 665 | 4,125 / 2,740 | 402 | 11.1 / 2.0 / 2.1 | 75 | 956 |
| 7e91bd6e; 41; 1809 | 814 | 14.5 / 0 / 0 | 432 | 1,868 / 903 | 292 | 14.3 / 2.5 / 2.7 | 63 | 703 |
| 7e91bd6e; 56; 4043 | 736 | 23.1 / 0.1 / 0 | 460 | 1,761 / 1,167 | 298 | 13.9 / 2.4 / 2.6 | 64 | 842 |

The settled rate of both commits falls as the wait grows, and the ranges overlap, so these runs show neither a loss nor a gain of capacity.
**The candidate's p99 in the first 3 s, at 200,000/s, is worse:** 703 to 956 ms against 271 to 645. That phase begins the load and ends at the overload; the cause was not traced.
