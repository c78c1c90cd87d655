# The ledger reports its capacity (bug 502)

## Problem

[Only matchers reported](reported-capacity.md) their load. The model showed a delay of 1.1 to 1.5 s at any other overloaded stage. On processes an overloaded ledger was worse than that.
Its slow stage is applying a batch, which follows the settlement and may lag by 24 batches. So no delay warns a gateway until those are full, and the rate then collapses.

## Design

A ledger node measures the time for which it applies each batch, and sends that `Work` to the matchers. They know each batch's units and each gateway's part, so their estimator treats the node as one more stage.
A shard counts as its median replica. If the slowest shard has less capacity than the matcher, the matcher reports that capacity and delay. The gateways and their law are unchanged.
A node below a utilization of 20% sends nothing, and a ledger that is faster than the matchers changes no report. A slower one [starts to count](#a-shared-machine) below 60% of their capacity or at a lag of 500 ms.

| Alternative, not built | Why |
|---|---|
| Report only the backlog, and multiply the settled rate by its factor | That rate is not the ledger's while it lags. The rate would integrate the backlog, which integrates the rate: an undamped oscillator |
| Report to the gateways | A gateway knows only its own units, so an idle one cannot tell its part of the unused capacity |
| A field in `Progress` | Matchers get that only every 400 to 650 ms, against a correction time of 750 ms |
| Count the syncs | A longer sync covers more batches. A disk with a high latency would look saturated at every load |
| Let reports expire after a time | A node is silent for longest when it is most overloaded |

## Model

`TestOverloadOfTheLedgerKeepsTheThroughputAndAShortQueue`, seed 0, with matchers that have four times the ledger's capacity of 50,000/s. The figures cover seconds 5 to 10, without and with the reports. Bundling permits more than that capacity, and a growing lag too.

| Batches; load | Settled, 1,000/s | Longest delay until settlement, ms | Then until applied, ms | Cancels failed |
|---|---|---|---|---|
| 200 ms; 2 | 96, 69 | 440, 255 | 4,950, 216 | 0, 0 |
| 50 ms; 2 | 33, 74 | 2,725, 85 | 2,386, 206 | 4.3%, 0 |
| 200 ms; 10 | 95, 53 | 2,690, 255 | 7,153, 359 | 0, 0 |
| 50 ms; 10 | 27, 54 | 5,650, 80 | 4,655, 317 | 46%, 0 |

## Processes

A quiet 32-vCPU machine, with the mix of `surges.json`, 20,000 traders and four gateways. The three ledger nodes share one CPU, and the other nodes 20. The load is 80,000/s, then 700,000/s for 17 s, then 80,000/s.
f4273c91 and this change alternated, with random seeds. No run had a violation. The figures are of the overload's last 11 s, unless stated.

| Batches | | Settled, 1,000/s | Small traders: failed, % | Their p99, s | Cancels failed, % | p99 until applied, s | Failed 2 to 4 s later, % | Settled in the first 6 s |
|---|---|---|---|---|---|---|---|---|
| 200 ms | Before | 78, 156, 83 | 76, 59, 71 | 6.7, 5.8, 6.7 | 49, 34, 52 | 9.6, 7.9, 7.8 | 9, 0, 15 | 586, 509, 532 |
| | After | 273, 310, 302 | 0.7, 0.2, 0.2 | 1.3, 1.2, 1.1 | 0, 0, 0 | 0.8, 0.9, 0.8 | 0, 0, 0 | 291, 393, 350 |
| 50 ms | Before | 137, 168, 160 | 15, 14, 14 | 6.5, 5.0, 5.5 | 1.1, 0.01, 0.01 | 3.1, 2.4, 2.5 | 48, 40, 36 | 176, 183, 184 |
| | After | 128, 134, 164 | 28, 22, 10 | 3.4, 2.7, 1.6 | 0.03, 0, 0 | 0.7, 0.5, 0.5 | 0, 0, 0 | 128, 146, 175 |

**Costs.** The 24 batches no longer absorb a burst: with 200 ms batches nothing had failed in the first 6 s, and now 33 to 44% is refused. With 50 ms batches the median throughput is 16% lower, and two of three runs failed more of the small traders' operations.

**Reads still fail:** 80 to 96% now, and 56 to 100% before. A read waits in the queue that applies the batches, one at a time, and the rate keeps that queue busy. Leaving it idle time would lower the throughput, and was not run.

Three earlier pairs on four CPUs of a busy machine, with the ledger stopped by signals for 90% of the time, showed no clear gain. The lag and, with 200 ms batches, the failed reads fell, but small traders failed more: 3.7 to 18% against 0.2 to 6.7%.
Other programs' disk writes delayed those runs by up to 400 ms at a light load.

## A shared machine

The figures above are from a first version, in which every node that was slower than the matcher counted. With all nodes on three CPUs, that selected the ledger in 35 of 358 reports of an overload.
On 20 shared CPUs at twice the capacity, it [failed 0.46, 0.52 and 0%](overload-results.md) of the small traders' operations, against 0.04 and 0.02% without reports. Eight pairs on three CPUs showed no difference beyond their noise.
That does not prove a regression, but the lower of two noisy estimates is biased.

| Variant | `TestSlightlySlowerLedgerKeepsABoundedLag`: matchers with 1.2 and 1.6 times the ledger's capacity |
|---|---|
| A node counts while it has under 60% of the matcher's capacity, or lags by 500 ms | The rate alternates between the two capacities. Up to 0.9% of the small traders' operations fail, and 9 of 9 seeds miss the recovery |
| **It starts to count then, and stops when it is as fast as the matcher** | At most 0.07% fail in seed 0, with a lag of at most 680 ms. 13 of 13 seeds pass, also with a ledger of a quarter of the capacity |

With those thresholds, one more run on three CPUs selected the ledger in none of 358 reports; it had been slower in one. In one run with the ledger stopped for 90% of the time, it settled 130,000 of 250,000/s, no small trader failed, and the p99 until applied was 0.7 s. The final version was not run on 32 vCPUs.

## What remains

A link and a disk's bandwidth report nothing, and keep the [former delay](overload-rows-on-processes.md). Nor does the ledger's validation, which took at most half as long as applying in the local runs.
If one replica of a shard is down and only one other is slow, the median is not slow, and the gateways' own bound applies as before.
