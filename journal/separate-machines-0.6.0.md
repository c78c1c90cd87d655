# Release 0.6.0 on separate machines

## The questions

One machine cannot offer these loads to matchers that have 8 cores each, and the code has changed since [the last runs](where-the-time-goes-3.md): the worker pool is gone, the ledger reports its load, and subkeys use `crypto/hpke` again.

1. What do 1,000,000/s and 2,000,000/s give with 50 ms batches, alternately with the baseline of 0.5.0 on the same hosts?
2. What do 2,000,000/s and 3,000,000/s give with 200 ms batches? The latter has not run on this release.
3. Does `million_traders` still start within 120 s with the costlier subkeys, and does it survive a new epoch and a killed gateway?

The machines are the fewest that can offer 2,000,000/s: seven matchers of 8 vCPUs, eight ledger machines and eight gateways of 4, six generators of 8, and a coordinator.

## Runs

`workloads/peak.json` ran for 60 s with escrow, in this order, and no run had a violation. *0.5.0* is 461019ea. *0.6.0* is d02d69fe in the first two of its rows, which lacks only the last change to subkey prefetches and the CLI's messages, and a223250a after them.
The machines had AVX-512. Steal time is the range over each role's machines during the load, and it moved between hosts from one run to the next.

| Release; interval, ms; offered/s; seed | Settled/s | Failed | p50; p99, ms | Longest gap, ms | A vote's sync, p99, ms | Steal of matchers; ledger; gateways; generators, % |
|---|---|---|---|---|---|---|
| 0.6.0; 50; 2,000,000; 5101 | 1,998,000 | 0 | 139; 669 | 133 | 15 | 1-15; 0-12; 1-29; 1-34 |
| 0.5.0; the same | 951,000 | 52% | 192; 463 | 415 | 24 | 1-13; 1-25; 3-18; 1-18, without the two that were replaced next |
| 0.6.0; 50; 2,000,000; 5102 | 1,819,000 | 8.8% | 209; 1,366 | 198 | 29 | 2-30; 1-34; 1-21; 1-29 |
| 0.5.0; the same | 651,000 | 67% | 292; 1,583 | 506 | 69 | 2-58; 5-31; 2-51; 3-40 |
| 0.6.0; 50; 2,000,000; 5103 | 1,506,000 | 23% | 254; 1,438 | 194 | 47 | 4-55; 3-19; 4-45; 2-57 |
| 0.5.0; the same | 644,000 | 68% | 284; 2,220 | 498 | 71 | 4-61; 1-31; 5-48; 3-43 |
| 0.6.0; 50; 1,000,000; 5104 | 928,000 | 6.9% | 240; 1,409 | 230 | 39 | 3-40; 6-53; 5-37; 4-10 |
| 0.6.0; 200; 2,000,000; 5105 | 1,932,000 | 2.9% | 447; 1,708 | 480 | 30 | 3-36; 1-49; 4-31; 2-14 |
| 0.6.0; 200; 3,000,000; 5106 | 2,127,000 | 28% | 589; 1,948 | 461 | 26 | 6-28; 20-43; 4-43; 3-47 |

A gateway and a generator were replaced after the first pair, and a matcher and two gateways after the third. `million_traders` ran between the third and the fourth row, so the second pair's hosts differ most.

- 0.6.0 settled 2.1 to 2.8 times as much as 0.5.0 in each pair. Its p99 is higher in the first pair, where 0.5.0 refused half of the load, and percentiles omit refused operations.
- **150 ms is missed even at the median of most runs.** In the first, the median was 139 ms: agreeing on the cut took 19 ms, clearing 27, and the ledger 17. Small traders' p99 was 311 ms, and market makers' 711. A gateway took 144 and 111 ms at p99 before and after its acknowledgment, so the rest of a market maker's time is spent before its envelope is in a chunk. That was not traced.
- After the second replacement, the matchers' round trip was 13 ms at the median against 5, and agreeing on a cut took 55 ms against 19. So half the rate gave a worse result than the first row.

## A million traders

`million_traders` ran once at a223250a with seed 5110, and 2 to 54% of steal time. The load started 85 s after the traders began to connect, against 38 s with the [hand-written encryption](subkey-cost.md).
None of 250,000 operations/s failed. The p99 was 900 ms, and 635 ms for reads, while a vote's sync took 65 ms at p99. The nodes' peak RSS summed to 97,557 MiB.

The new epoch and the killed gateway were **not measured**. I started `million_traders_faults` first, but `kiwara bench` injects no faults into an existing cluster, and the generators waited five minutes for the coordinator that had said so.

## One more question

The last three rows ran on the worst hosts. What do 1,000,000/s with 50 ms batches and 2,000,000/s with 200 ms give on fresh machines?

They were no better: 30 new machines ran a223250a, again without a violation.

| Interval, ms; offered/s; seed | Settled/s | Failed | p50; p99, ms | Longest gap, ms | A vote's sync, p99, ms | Steal of matchers; ledger; gateways; generators, % |
|---|---|---|---|---|---|---|
| 50; 1,000,000; 5107 | 793,000 | 20% | 319; 1,600 | 376 | 52 | 2-49; 1-19; 6-45; 2-26 |
| 200; 2,000,000; 5108 | 1,552,000 | 21% | 444; 1,712 | 473 | 61 | 0-53; 1-16; 1-35; 1-29 |

In both runs at 1,000,000/s, at least four matchers lost 23% or more of their time, so every quorum had two of them, and agreeing on a cut took longer than the interval (55 and 62 ms).
That probably explains why they are worse than the 999,000/s at a p99 of 556 ms [of an earlier commit](where-the-time-goes-3.md). No alternating run excludes a regression, such as the ledger's new reports limiting the rate.

In all of 0.6.0's runs of `peak`, every failure was a refusal as overload, no cancel failed, and small traders failed at most 0.02%, or 0.43% at 3,000,000/s.
