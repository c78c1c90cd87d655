# Every benchmark run of release 0.2.0

All with trader reveals. [benchmarks.md](../docs/benchmarks.md) has the current figures.

On one 32-core machine that also runs the load, Kiwara ran the reference peak of 250,000 operations/s for ten minutes at a settlement p99 of
398 to 408 ms, with no failed operation. On a quiet host it sustains **550,000/s** below 500 ms, 3.7 times commit 92f2009. On separate machines it
sustains **1,000,000/s** at 482 to 503 ms. The tables say which runs missed a target. No run on this page had a violation.

Rates are offered rates. Latency runs from the intended send time until the trader sees the settlement. fsync, TLS, live signing, verified
acknowledgments and the checker are on. [workloads.md](../docs/workloads.md) defines the workloads and the figures.

## One machine

The machine is an AMD EPYC (Zen 3) VM with 32 vCPUs and no AVX-512, unless Zen 5 is named. It ran Go 1.26, 7 matchers, 32 ledger processes,
and the 2 to 4 gateways and generators that `kiwara bench` chooses. Every run had a new seed. Each row may fail at most 0.1% of its operations.

### Ten minutes at the peak

`kiwara bench --workload workloads/peak_ten_minutes.json --seed $RANDOM`, three runs at commit 72cb0f3. No operation failed.

| Figure | Each run | Target |
|---|---|---|
| Settlement p99 | 408, 398, 401 ms | 450 |
| Settlement p99.9 | 430, 414, 419 ms | 600 |
| Acknowledgment p99 | 233, 228, 230 ms | 260 |
| Batch interval | 200 ms | 190 to 210 |
| Per batch: fills; fills on the hot account | 15,700; 69% | 15,000; 70% |
| Matcher peak RSS after 2, 8 and 10 minutes, worst run | 1,148, 1,225 and 1,225 MiB | 2,048, flat |
| Ledger node | 126, 137 and 142 MiB | 256 |
| Gateway | 337 MiB throughout | 1,024 |
| Median commit time of the slowest ledger node, over that of all | 1.4, 1.2, 1.2 | 2 |
| Balance read under load, p99 | 18, 17, 17 ms | |

Each RSS includes a reserved heap. The matchers' peak rose by 3% to 7% and was constant in the last two minutes; a ledger node's rose by 13%.
The workload's open orders grow from 75,000 to 106,000 in that time.

### Other loads

```sh
kiwara bench --workload workloads/NAME.json --seed $RANDOM --time-scale 0.3
```

Figures cover 18 s at the full rate, at commit d67101e. The rows ran in three rounds, alternating with 92f2009. **The host was overloaded in the first
round**: the vCPUs waited 1,339 s for it, against 70 s in the second and 27 s in the third. Bold runs missed their target.

| Workload | Rate | Target p99 | p99 in each round, ms | Failed, % | Longest gap, ms |
|---|---|---|---|---|---|
| `peak` | 250,000 | 450 | **1,194**, 441, 398 | **73**, 0, 0 | 481, 264, 214 |
| `peak_single_signature` | 250,000 | 500 | **678**, **516**, 449 | **27**, **3.0**, 0 | 346, 247, 279 |
| `peak --rate-scale 2` | 500,000 | 500 | **626**, 457, 462 | **0.8**, 0, 0 | 271, 295, 242 |
| `peak --rate-scale 2.2` | 550,000 | 500 | **823**, 466, 473 | **1.0**, 0, 0 | 348, 230, 239 |
| `quote_heavy` | 500,000 | 350 | 322, 306, 282 | 0 | 268, 234, 222 |
| `peak_two_dead` | 250,000 | 600 | **1,550**, 470, 450 | **67**, 0, 0 | 569, 245, 266 |
| `peak_two_lying` | 250,000 | 750 | 568, 472, 455 | 0 | 250, 248, 253 |
| `peak_two_slow_leaders` | 250,000 | 750 | 485, 496, 473 | 0 | 301, 340, 336 |
| `peak_40000_connections` | 250,000 | 500 | **643**, **576**, 420 | **17**, **4.4**, 0 | 280, 276, 266 |
| `peak` on 92f2009 | 150,000 | 500 | **5,562**, **648**, 481 | **89**, 0.003, 0.001 | 1,215, 291, 241 |
| | 175,000 | 500 | **14,991**, **888**, **551** | **83**, **5.3**, 0.001 | 1,007, 420, 272 |

The two rows that missed twice ran in three further rounds at fe28dc7. These were a quarter as long, and the vCPUs waited 123, 10 and 24 s.
Each row therefore met its target in **three of six** runs.

| Workload | p99 in each round, ms | Failed, % |
|---|---|---|
| `peak_single_signature` | **520**, 452, 474 | **0.3**, 0.03, 0 |
| `peak_40000_connections` | **608**, 420, 423 | **14**, 0, 0 |

`idle --time-scale 0.12` used **2.2**, **1.07** and 0.73 cores in the first three rounds, against a target of one.
`peak` has 3.9 operations per signature (4.3 at 500,000/s) and `quote_heavy` has 10.3. A gateway with 10,000 connections peaked at 783 MiB.
At 600,000/s (b56d097, 15 s) nothing failed, but p99 was 524, 516 and 620 ms.

Overload has targets of 2 s and 80% of the sustained rate. Between 2% and 16% of the accepted operations then end unrevealed.

| Offered | Commit | Settled, thousands/s | p99, s | Small traders' operations failed |
|---|---|---|---|---|
| 1,000,000/s, first three rounds | d67101e | **235**, 825, 851 | **2.7**, 1.1, 1.2 | 54%, 0.3%, 1.0% |
| 1,100,000/s for 15 s, further rounds | fe28dc7 | 576, 761, 669 | **3.2**, 1.6, 1.9 | 17%, 3.6%, 8.0% |

### Where the time goes

The slowest 1% are the operations that just miss a cut, in a slow batch. These are the stages of the third round, as p50 / p99 in ms.

| Stage | Floor | `peak` | `peak --rate-scale 2` | `peak_single_signature` |
|---|---|---|---|---|
| Wait for the cut | 200 | 200 | 200 | 200 |
| Order the cut | 2 syncs of 1 ms | 7 / 23 | 23 / 40 | 19 / 62 |
| Verdicts that are not ready by then | 0 | 0.1 / 11 | 5 / 30 | 12 / 44 |
| Reveal window | 150 | 150 | 150 | 150 |
| Order the close | 2 syncs of 1 ms | 6 / 12 | 14 / 30 | 8 / 19 |
| Clearing that is not done by then | 0 | 0.3 / 4 | 0.6 / 10 | 0.6 / 8 |
| Both certificates, p50 | | 2 | 5 | 5 |
| Commit on a ledger node | 1 sync | 5 / 13 | 6 / 19 | 6 / 16 |
| Publish | | 2 / 10 | 3 / 16 | 3 / 16 |
| Sum of the medians; measured p99 | 355 | 373; 398 | 406; 462 | 403; 449 |

| Role | Cores at 250,000/s | us per operation | Floor from the primitives, us | Cores at 500,000/s | One signature each | 40,000 connections |
|---|---|---|---|---|---|---|
| 7 matchers | 6.6 | 26 | 15: 7 x 1.0 to clear, 3 x 11 / 3.9 to verify | 11.2 | 13.6 | 7.0 |
| Gateways | 1.8 | 7 | 2.5: about 0.25 socket calls of 10 us | 2.4 | 3.0 | 4.3 |
| Ledger | 1.0 | 4 | | 1.4 | 1.1 | 1.0 |
| Generators | 3.6 | 14 | 4: 7 / 3.9 to sign, and the same calls | 5.6 | 6.4 | 7.1 |
| Checker | 0.8 | 3 | | 1.7 | 1.2 | 0.8 |

The floors are estimates. The last three loads use 20 to 25 of the 32 vCPUs on average and more in bursts, so they fail first when the host is busy.

### Faults at 50,000 operations/s

`kiwara bench --workload workloads/faults/NAME.json`. The first row ran in the first three rounds, and the others once on Zen 5 at eb2776e with `--seed 4108`.

| Workload | Result |
|---|---|
| `two_matchers_down` | p99 at most 406 ms killed, 412 paused, 402 cut off, 549 slow; longest gap 330 ms; none failed |
| `two_matchers_lying` | p99 at most 495 ms; longest gap 340 ms; none failed |
| `one_ledger_down` | p99 376 to 380 ms, against 375 before the fault |
| `one_gateway_down --gateways 3` | After a kill, the slowest operation took 578 ms, 0.08% failed and no honest trader paid a fee. A pause or partition takes up to 2.4 s |
| `two_matchers_flooding` | p99 441 ms; longest gap 287 ms; none failed |
| `three_matchers_down` | Settlement resumed 1.9 s after a restart and 0.3 s after a partition healed |
| `disks_lost` | A wiped matcher was back after 1.6 s and a ledger node after 0.6 s; none failed |
| `shard_stalled` | 7 batches pending for 60 s. p99 was 1,006 ms in the 5 s after its return, which include two longer reveal windows, and then 441 ms |

### Components

`go test ./internal/clearing/exchange -run '^$' -bench ApplyBatch -cpu 4 -benchtime 25x` times a batch without speculation on four cores (b56d097). The budget for 50,000
operations is 15 ms, which most runs **miss**. The profile is flat, and dominated by cache misses.

| Case | Median of each run, ms | Until the result can be signed |
|---|---|---|
| `peak` | 20.0, 14.5, 18.0 | 17.2, 13.1, 15.7 |
| One signature each | 18.3, 18.3, 20.0 | 17.0, 16.3, 17.8 |
| 70% on one instrument | 16.3, 13.9, 14.2 | 14.1, 12.7, 13.0 |
| 5,000 ticks | 15.7, 14.4, 16.8 | 14.2, 13.3, 14.6 |
| 5 million open orders | 18.9, 17.1, 18.3 | 17.3, 15.0, 15.9 |
| 500,000 operations | 111, 93, 109 | 99, 84, 99 |

`go test ./internal/gateway -run '^$' -bench Reads -benchtime 5x` times a market maker's queries (Zen 5 beside other work):

| Query | ms |
|---|---|
| Latest fills | 3.6 |
| Status of an unknown order | 0.7 |
| 30 s of history | 29 to 34 |
| Connect and resume | 27 to 37 |

`go test ./client -run '^$' -bench OrderLatency -benchtime 1x` times lone orders on an idle cluster. An interface may add 10 ms to the Go SDK's p99.

| Interface | Added p99, ms | Runs |
|---|---|---|
| TypeScript on Node 20 | 5 | Three, release 0.1.0 |
| FIX | 5 | One on Zen 5, release 0.1.0 |
| CLI | 24, 25, 25: **missed**, because of the process start, TLS and authentication | Three at b13e3a6 |

## Separate machines

Virtual machines with AMD EPYC (Zen 5) cores: 7 matchers of 8 cores and 32 ledger processes, in two layouts.

| Layout | Gateways | Ledger machines | Generator machines |
|---|---|---|---|
| A | up to 8 of 8 cores | 3 of 4 cores for the hot shard, 10 of 2 | 8 of 8 cores |
| B | up to 16 of 4 cores | 9 of 2 cores | 15 of 4 cores |

Traffic crosses user-space tunnels with a 60,000-byte MTU and idle round trips of 3 ms, which use the machines' own cores. Machine speeds differ by
a factor of two or more, and hosts took up to 40% of a machine's CPU time. `reserved_heap_mib` was 4,096 on matchers, 1,536 on gateways and 768 on ledger nodes.
[workloads.md](../docs/workloads.md#an-existing-cluster-and-generators-on-other-machines) has the commands. Every run had a new seed and the checker on,
and none had a violation. The commit is 72cb0f3 unless another is named.

These figures cover 60 s at the full rate. Each run may fail at most 0.1% of its operations.

| Run | Layout, gateways | Target | Settlement p99, each run | Failed, each run | Result |
|---|---|---|---|---|---|
| `peak --rate-scale 4`: 1,000,000/s | A, 8 | 600 ms | 492, 503, 492 ms | 0, 0, 0.084% | Met |
| The same at f4264d3 | A, 8 | 600 ms | 483, 482, 489 ms | 0, 0, 3 operations | Met |
| `peak_40000_connections`: 250,000/s | B, 16 | 500 ms | 471, 466, 460 ms | 0.001%, 0, 0 | Met |
| `peak` at three sites: round trips of 30, 55 and 80 ms, 0.1% loss, `--preset multi-site` | B, 8 | 1.2 s | 990, 995, 997 ms | 0.001, 0.009, 0.010% | Met, at five batches a second |

At 1,000,000/s a matcher uses 2.5 cores, a gateway 0.6 and the whole ledger 3. The slowest operations wait 200 ms for the cut and 150 ms for the
reveal window. The medians of the other stages are: ordering the cut 20 ms, ordering the close 17, the clearing that speculation left 1,
both certificates 7, and on the hot shard's slowest node receiving the slice 42 and committing it 12.

| At 250,000/s, layout B with 8 gateways | Commit | Longest gap | Result |
|---|---|---|---|
| Two matcher machines destroyed, then replaced empty | just before 6d44fe2 | 383 ms | Nothing failed. Both caught up under load |
| | f4264d3 | 250 ms | Nothing failed. Both were ready 6 s after their start, the second just after the load had ended |
| Power loss, partitions, pauses and a slow ledger disk, then power loss on every node at once | 72cb0f3 | 9.5 s, 4 of them without power | Every acknowledged order had an outcome, and no settled batch changed. The single faults hit matchers and ledger nodes, and failed no operation |

### Scaling

A run lasts 30 s at the rate, and passes with at most 0.1% failed, a p99 within 1 s and five batches a second. The **sustained** rate is the
highest at which three of three runs passed, in steps of 125,000 or 250,000/s. The genesis had the
[larger limits](../docs/operations.md#sizing). Matchers were limited with `taskset`, so their tunnels could use the other cores.
Rows with 16 gateways use layout B, and the others layout A. Rates marked † ran at b56d097.

| Matcher cores | Gateways | Rate | Passed | p99, ms | Failed, % | Saturated resource |
|---|---|---|---|---|---|---|
| 2 | 16 | **625,000** | 3 of 3 | 543, 524, 527 | 0, 0, 0 | |
| | | 750,000† | 0 of 1 | 1,147 | 2.3 | Matcher CPU: 1.9 of 2 cores |
| 4 | 16 | **1,250,000** | 3 of 3 | 571, 616, 628 | 0, 0.07, 0.09 | |
| | | 1,500,000 | 2 of 3 | 623, 679, 743 | 0, 0, 0.46 | Matcher CPU: 3.3 of 4 cores |
| 8 | 2 | **625,000**† | 3 of 3 | 473, 457, 461 | 0.01, 0.01, 0 | |
| | | 750,000 | 0 of 1 | 888 | 3.1 | A gateway machine's packet rate: 268,000/s |
| 8 | 4 | 750,000 | 2 of 3 | 543, 459, 467 | 0.39, 0, 0 | None; late reveals |
| | | 1,000,000 | 2 of 3 | 506, 470, 510 | 0.09, 0, 0.14 | None; late reveals |
| | | 1,250,000 | 0 of 1 | 645 | 1.9 | A gateway machine's packet rate: 273,000/s |
| 8 | 8 | **1,000,000** | 6 of 6 | see above | | |
| | | 1,250,000 | 2 of 3 | 507, 543, 509 | 0, 0.12, 0.01 | None; late reveals |
| | | 1,500,000 | 2 of 3 | 592, 548, 615 | 0.04, 0, 0.36 | None; late reveals |
| | | 1,750,000 | 0 of 1 | 748 | 0.48 | None; late reveals |
| | | 2,000,000 | 0 of 1 | 790 | 0.28 | Clearing: 145 of each 200 ms, with 4.5 of 8 cores busy |
| 8 | 16 | 2,000,000 | 0 of 1 | 911 | 0.40 | Clearing: batches wait up to 180 ms for it |

Four gateways have no rate that passed three times. Below saturation, a run fails in bursts of late reveals: one late batch of the hot trader
is 0.14% of a run, whatever the rate. That is also why 4 matcher cores have a higher sustained rate than 8. The cause of those delays is not established.
Packet rates count TCP segments in both directions, the tunnels' included; a saturated gateway process uses under 2 of its 8 cores.

### What would limit a larger network

These are linear estimates from the costs above, not measurements.

| Goal | First limit | Then |
|---|---|---|
| 10 million operations/s | Clearing takes 66 ms per batch at 1,000,000/s and 145 at 2,000,000/s, so it fills the interval near 2.7 million/s. More cores help little, because the hot trader's operations are applied in order | A matcher needs 17 cores and receives 3.5 Gbit/s (44 bytes per operation). About 40 gateways send it and its peers 25 Gbit/s. The ledger grows by 69 TB a day |
| 100 million accounts | Each matcher holds every balance, about 35 GB. Copying them for a checkpoint, every 10 s, would pause its clearing for 1.4 s instead of 28 ms, and a snapshot pauses all matchers at once. Both would have to be incremental | A replaced matcher downloads 2.7 GB instead of 54 MB, which takes over a minute |
| 256 shards | A trader's records stay on one shard, so the hot shard's 54 ms at 1,000,000/s do not shrink | Every ledger node announces each batch to every gateway, and every fourth to the matchers: 53,000 messages/s with 40 gateways |
