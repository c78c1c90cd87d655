# Runs on separate machines

## Set-up

Virtual machines with AMD EPYC cores (AVX-512 IFMA on the matchers): seven matchers of 8 cores, 32 ledger processes, 8 gateways, 3 to 8
generator machines and a coordinator with the checker. Every network was formed with `kiwara init` and `kiwara genesis create`; each
machine derived the same genesis by itself. Traffic went through user-space tunnels with a 60,000-byte MTU and round trips of 3 to 5 ms.
The tunnels use the machines' own cores, on a gateway about as much as the gateway itself. No run below had a violation.
Each figure is one run, unless several are given. [benchmarks.md](../docs/benchmarks.md) has the current ones.

## From 500,000 to 1,000,000 operations per second

| Commit | What had changed | Offered | Settlement p99 | Observation |
|---|---|---|---|---|
| 1240b02 | First run; 40,000 connections, gateways of 4 cores | 250,000 | 794 ms | 2.3% of reveals late |
| 024b290 | Huge pages, prefetching; 2,000 connections from here on | 250,000 | 570 ms | 3.6 cores per matcher |
| | | 500,000 | 657 ms | 5.5 cores per matcher |
| | | 1,000,000 | 1,657 ms | Only 229,000/s settled. 79% of a matcher's profile was signatures |
| 4c3863c | [IFMA verification](signatures.md), more [bundling](bundling.md) | 250,000 | 516 ms | 1.5 cores per matcher |
| | | 750,000 | 892 ms | 0.9% of reveals late |
| f236716 | Faster clearing; gateways of 8 cores, 16 ledger machines instead of 8 | 1,000,000 | 654 ms | Nothing failed; 2.9 cores per matcher |
| 47830c3 | The hot shard's three replicas on machines of 8 cores | 1,000,000 | 785 ms | Their commit fell from 36 to 22 ms, but spikes set the p99 |
| 20cd490 | Without `reserved_heap_mib` | 1,000,000 | 854, 727 ms | |
| | With it, in alternating runs | 1,000,000 | 633, 640 ms | |
| 9a84671 | Parallel admission (26 to 12 ms), ledger validation during the sync | 1,000,000 | 605 ms | A 10 s step |
| d5467f5, 0e607a1 | Saturation detection; 60 s runs, on other machines | 1,000,000 | 750, 743 ms | 0.71% and 1.08% failed |
| e42d954 | Other machines again | 1,000,000 | 656, 608 ms | 0.72% and 0 failed |
| 9a84671 | Run between those two, to look for a regression | 1,000,000 | 643 ms | 0.22% failed |

The commits between two rows hold several changes, so only the reserved heap was measured by itself here.

**The expected limit was wrong.** The first runs suggested that one 8-core matcher could not verify enough signatures, and that an
operator would need several machines. After the IFMA verifier, a matcher is less than half busy at 1,000,000/s. What remains is the
latency of serial work: the reveal window and the wait for the cut take 350 ms of the 600, and everything else grows with the batch.

**Page faults caused the spikes.** The worst seconds followed each rise in rate and the first snapshot. Garbage collection was the first
suspect, but `GOGC=400` made it worse (admission's median doubled at 250,000/s), because the heap then kept touching new pages, which is
slow in these virtual machines. `reserved_heap_mib` touches them at start and keeps them. The slowest order after the step to
1,000,000/s fell from 1,153 and 960 ms to 658 and 649 ms. The price is resident memory, 4 GiB instead of 1.6 to 1.8 on a matcher, so it is off by default.

**Overload lowered throughput.** At 024b290, gateways refused the heaviest senders first. Those bundle hundreds of operations under one
signature, so the matchers' load did not fall. With only two gateways (9a84671), the gateways' packet handling saturated first: at
1,000,000/s offered, 144,000/s settled and most admitted operations ended unrevealed. [backpressure.md](backpressure.md) has the changes that followed.

**Late reveals remain unexplained in part.** The bursts in the last five runs followed steal time: the worst gateway lost a mean of 13 and
19% of its CPU time in two failing runs, 11% in the run of the older commit, and 8% in the clean one. That is too few runs to exclude a regression.

## 40,000 connections

| Commit | Settlement p99 | Late reveals | Refused |
|---|---|---|---|
| f236716, 30 s | 483 ms | 0.03% | 0 |
| d5467f5 | 525 ms | 0.03% | 0.27% |
| d5467f5 with saturation at 5% late reveals instead of 1% | 518 ms | 0.10% | 1.03% |
| e42d954 | 483, 473 ms | 0.25%, 0.21% | 0.10%, 0.42% |

Only the first run met the target. Since then a gateway answers late reveals by refusing work, which helps under real overload, but here
often failed more operations than the late reveals did. The higher threshold did not help and was dropped. The slowest orders cluster at 700 and
900 ms, which fits TCP's 200 ms retransmission timeout, longer than the reveal window; the generator machines counted up to 1,500 such timeouts.
The next things to try are more gateways, and a detector that also requires a busy event loop.

## Three sites

Round trips of 30, 55 and 80 ms with 0.1% loss each way, matchers split 3, 2 and 2, and traders connected to gateways at any site, at 250,000/s.
The first preset was computed: four one-way hops of 40 ms from a matcher to a trader and back, plus one retransmission.

| Commit | Reveal window | Settlement p99 | Failed |
|---|---|---|---|
| 3364d84 | 300 ms | 1,073 ms | 0.023% |
| abaf21d | 300 ms | 1,041, 1,139, 1,039 ms | 0.014%, **0.285%**, 0.015% |
| 27f18f0, with reserved heaps | 350 ms | 1,090, 1,124, **1,548** ms | 0.002%, 0.003%, **0.206%** |

The longer window cuts the steady failures about sixfold for 65 to 80 ms of median latency, and was kept. It did not fix what it was meant to fix:
one run in three still had a single stall. In the last one, a matcher took about 0.9 s to capture a snapshot, instead of 20 ms, and the
longest gap was 884 ms. The likely chain is a frozen leader and the 400 ms view timeout; neither that nor the cause of the freeze was confirmed.

## Failures at 250,000 operations per second

| Fault | Commit | Result |
|---|---|---|
| Two matcher machines destroyed, then replaced empty | 0a44bd9 | Longest gap 269 ms; ready 9 and 5 s after their start |
| | abaf21d | Longest gap 492 ms, nothing failed; ready after 15 and 10 s |
| Power loss, partitions, pauses and a ledger disk at 20 IOPS, then power loss on every node | 5aabba3 | Gap of 16 s, of which 7 s without power |
| | abaf21d, which stores signature checks | Gap of 10 s, of which 4 s without power |
| SIGTERM and restart of every matcher, two gateways and a ledger node, in turn | 27f18f0 | Longest gap 315 ms, p99 479 ms, 0.02% failed |

Of the single faults, only those of a gateway failed a noticeable number of orders: 2,000 to 4,400 operations each time it did.
A trader who cannot fail over within the reveal window has that envelope rejected as unrevealed, so a gateway now drains on SIGTERM, which takes 300 to 400 ms.

Restarting all eight gateways in turn then failed 11.6% of operations, for another reason. A client only ever moved on to the next
gateway, which was the next to be restarted, so the last ones carried most of the load. The Go SDK now returns to its first choice when a
fallback fails, and the same run failed 0.01%. That build also had the 5% threshold described above. The TypeScript SDK followed in ed51e07.
