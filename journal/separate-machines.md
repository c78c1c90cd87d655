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

## Release 0.2.0

[benchmarks-0.2.0.md](benchmarks-0.2.0.md#separate-machines) describes layouts A and B, and has the final runs, which are not repeated here.
Each series had new machines, so only runs within one are comparable. Every machine sampled its CPU, steal time, TCP counters and node metrics once
a second, and gateways now count `late_reveals`. No run had a violation.

At b13e3a6, with speculative clearing, latency met both targets and failures did not: 1,000,000/s had p99 526 ms with 0.43% failed, and
40,000 connections (8 gateways, 6 generator machines) had 478 ms with 0.18%. No machine was half busy.

### Congestion control

The machines' default is BBR. It paces bursts and periodically cuts its window to four segments for 200 ms. That mechanism was not traced, but the
switch was measured by itself, in 25 s runs:

| Rate | Generator heaps | BBR: p99, failed | CUBIC: p99, failed |
|---|---|---|---|
| 1,250,000 | not reserved | 523 ms, 0.49% | 514 ms, 0 |
| 1,250,000 | 2 GiB | 542 ms, 0 | 499 ms, 8 operations (also a 20 ms minimum RTO) |
| 1,500,000 | 2 GiB | 601 ms, 0.53% | 538 ms, 0; with a 50 ms minimum RTO 527 ms, 0 |
| 1,500,000, other machines | 1 GiB | 635 ms, 0.15% | 614 ms, 0 |

`rawsocket` now replaces BBR if the handshake took under 20 ms. Long paths keep it: with an ordinary MTU, 0.1% loss would limit CUBIC to a few Mbit/s,
which the large MTU here hides. With 40,000 connections it made no measurable difference.

### 40,000 connections: a shorter retransmission timeout was the wrong fix

Each cut makes thousands of connections send within a few milliseconds, and the interface queues dropped some of those packets. Linux retransmits a lone
packet after at least 200 ms, which is too late for a reveal. `TCP_RTO_MIN_US` seemed the obvious remedy. But the same bursts delay packets by over 20 ms,
so it multiplied retransmissions and drops by ten. Most drops were on the generator machines, which is an artifact of 6,700 traders sharing one.

| Change, 25 s runs | Gateways | Generator machines | p99, ms | Failed |
|---|---|---|---|---|
| None | 8 | 6 | 462 | 0.074% |
| Minimum RTO 20 ms | 8 | 6 | 490 | 0.12% |
| The same with CUBIC; one generator lost half its CPU time to its host | 8 | 6 | 525, 498 | 2.0%, 1.3% |
| BBR; CUBIC | 8 | 15 | 476; 484 | 0.006%; 0.007% |
| BBR; CUBIC twice | 16 | 15 | 480; 484, 468 | 0.075%; 0, 0.22% |

The bursts in the last row reached nearly every gateway in the same second, when one generator machine retransmitted. At three sites, a 50 ms minimum raised
failures from 0.002% to 0.024%, and to 0.045% with CUBIC (p99 995, 1,007 and 987 ms). The option was dropped.

### Congestion collapse with two gateways

A gateway machine moved 600 MB/s in bulk, but dropped packets at a quarter of that and 260,000 to 340,000 segments/s. Refusals hardly lowered
that rate, because small traders are refused last and send most of the packets. The SDK now sends at most three messages per batch for 5 s after a late reveal.
Three alternating runs each, in steps of 15 s:

| Offered | Before: settled per second | After |
|---|---|---|
| 750,000 | 552,000, 683,000, 512,000 | 700,000, 674,000, 713,000 |
| 1,000,000 | 423,000, 604,000, 412,000 | 811,000, 754,000, 458,000 |

One run still collapsed. The gateway's pacing (f6237a7) came later and was not measured in this case.

### Page faults, again

These machines supply a new page at about 250 MB/s per thread. Faulting in a matcher's reserved heap took 15 s of the 20 s until a replacement was ready.
With all cores doing it, four replacements took 5.9 to 9.0 s.

Generators reserved nothing at high rates, because each compared the heaps of all generators with its own machine's memory. An equal share (486d212)
was less than the hot trader's generator was seen to use, so a remote generator now reserves up to 12% of its machine (72cb0f3). The evidence is weak: with BBR at
1,250,000/s the share of operations that missed a cut fell from 0.59% to 0.08% in one pair of runs, and the scaling runs show no clear gain.

### Scaling attempts

Ramps have 10 s per step, and the other runs 30 s. Entries are the rate in thousands, then p99 in ms and the failed share.

| Commit | Matcher cores, gateways, layout | Result |
|---|---|---|
| b13e3a6, ramps | 8, 8, A | 1,250: 578, 0.9%. 1,500: 751, 3%. 1,750: 778, 5%. 2,000: 894, 5%. 2,500: 1,300, 20% |
| | 2, 8, A | 375: 470, 0. 500: 498, 0. 625: 572, 0. 750: 1,364, 7% |
| | 8, 2, A | 500: 452, 0. 750: 1,284, 23%. 1,000: 794, 50%. 1,250: 1,069, 73% |
| With CUBIC, ramps | 8, 8, A | 1,750: 618, 0. 2,000: 1,090, 0.8%. 2,250: 1,344, 10%. 2,500: 2,372, 33%. For 60 s, 1,000: 529, 0.008% |
| | 4, 16, B | 1,000: 525, 0. 1,250: 588, 0. 1,500: 1,657, 1.6% |
| | 8, 4, A | 750: 472, 0. 1,000: 497, 0. 1,250: 629, 0.005%. 1,500: 900, 2.9% |
| | 8, 2, A | 500: 483, 0.27%. 625: 1,276, 36%. 750: 3,039, 57%. 875: 1,130, 65% |
| b56d097 | 8, 8, A | 1,750: 681, 0.14% |
| | 8, 4, A | 1,000: 564, 0.30%; 485, 0; 503, 0.06%. 1,250: 631, 0.40% |
| | 2, 8, B | 500: 632, 0.21%. 625: 746, 0.48% |
| | 4, 8, B | 1,000: 820, 5.7%; 790, 2.7%. 1,250: 938, 7.2% |
| | 2, 16, B | 625: 576, 0 |
| | 4, 16, B | 1,250: 634, 0.19%. 1,500: 651, 0 |

In layout B with 8 gateways, the hot trader's gateway was the slowest machine, with an event loop up to three times as busy as the others'.
That machine was replaced, and the matcher rows moved to 16 gateways, before the final runs.

**Still open.** Now and then most reveals of one batch of the hot trader are late. Some of those seconds had a garbage collection or retransmissions on its
gateway, and some had neither. Above about 1,250,000/s, ordering also has a slow mode of 50 ms instead of 25 per marker, probably because a close then falls due with the next cut.

### Failures

| Fault | Commit | Result |
|---|---|---|
| Random partitions, power losses and slow disks, then power loss on every node | b13e3a6 | Gap of 12.5 s, 4 of them without power. A slow disk during another ledger machine's restart stalled settlement for under 2 s |
| Two matcher machines destroyed, a third run | f4264d3 | Ready after 9.0 and 7.5 s under load. A generator machine was lost too, so the run has no report and was not checked to its end |

## Release 0.3.0

The layouts resemble those of 0.2.0, with default settings and escrow unless stated. Each figure is one run of 12 to 25 s, so differences
of 20 ms are noise. No run had a violation. The final runs are at the end.

### 1,000,000 operations per second

| Change | p50, p99, ms | Held past a cut | Ordering a cut, ms |
|---|---|---|---|
| None (ad266ef). The default limits refused 0.23%, so they were doubled | 319, 698 | 13% | 57 |
| Larger limits, reserved heaps, and light clients flush once per batch | 312, 592 | 16% | 48 |
| An envelope leaves at 128 operations (cc090e4) | 264, 421 | 4.8% | 26 |
| The single flush up to 160 ms before the deadline instead of 100; at 200 ms | 276, 464; 300, 526 | 12%; 25% | 22 |
| No single flush while the matchers have idle CPU | 260, 389 | 0.7% | 28 |
| Holding for 5 to 100% of the slack instead of 50 to 100%; dropped | 263, 387 against 261, 396 | 1.0% | 26 |
| Larger heaps on every role | 270, 400 | 1.3% | |

A market maker held its whole batch until just before the deadline. Its gateway then had to send 20 MB at once, and the votes waited for those chunks.
I first suspected fetches between the matchers, but there were only 62 in a run.

The target of 325 ms leaves 125 ms after the wait for the cut. The medians already add up to more: ordering 28, exchanging shares 18, decrypting 6, clearing 30,
certifying 6, the slowest ledger node 23, publishing 4, and about 25 between the client and the cut and back. The matcher's profile is flat, with clearing at 29% and no function above 9%.

### 1,500,000 and 2,000,000

| Change | 1,500,000: p99 | 2,000,000: settled, p99, failed |
|---|---|---|
| None, with larger limits | | 1,257,000, 3,813 ms, 33% |
| Reserved heaps, single flush | | 1,588,000, 2,724 ms, 15% |
| Flush at 128 operations, no single flush | | 1,114,000, 2,396 ms, 41% |
| Single flush from 85% of a matcher's CPU; one retry of a refused envelope instead of 25 (e7cfa76) | 557 ms | 1,394,000, 3,682 ms, 21% |
| Single flush always | | 1,741,000, 1,315 ms, 8.5% |
| From 85%, with a matcher heap of 3.9 GiB instead of 1.6 (7427796) | 578 ms | 1,827,000, 696 ms, 7.2% |
| From 70%, with larger heaps on every role | 481 ms | 1,924,000, 692 ms, 2.4% |

Credit also changed between these rows. Light traders send 28% of the operations and nearly all envelopes, so refusing the heavy ones frees little CPU.
With trader reveals, 1,500,000/s had a p99 of 607 ms, 580 with the wider holding range, and 549 with larger heaps.

### 40,000 connections

These machines allow 20,000 open files per process. Three gateways cannot hold 80,000 sockets: standby connections took the last ones, and other traders
could not connect at all. The rows with three gateways therefore have no standby.

| Gateways | Change | p99, ms | Failed |
|---|---|---|---|
| 3 of 4 cores | None. Half of a gateway's profile was TLS handshakes | 30,081 | 81% |
| 6 processes on those 3 machines | With standby | 49,938 | 83% |
| 3 on 4 of 8 cores, which leaves 4 to the tunnel | | 17,498 | 65% |
| | An acknowledgment waits up to 40 ms for its settlement (755a247) | 8,815 | 42% |
| | Also at most 50,000 socket writes per second | 545 | 0 |
| | Neither, with limits on handshakes and retries (a871644) | 8,962 | 33% |
| 3 of 4 cores | The same | 473 | 0 |
| 6, half of them of 8 cores | None; waiting acknowledgments; those and paced writes | 300; 342; 328 | 0 |
| | No shared certificate cache, which costs the generators 4 more cores | 316 | 0 |

I expected CPU to be the limit, and more cores changed nothing. Each cut makes a gateway write 3,800 packets within 11 ms, the interface queue of about
1,000 dropped 8% of them, and retransmissions, probes and reconnections then kept it full. Pacing proves that cause. It was not kept, because its rate
belongs to this network and would delay every other. Waiting acknowledgments mostly timed out before their settlement, so they saved few packets, and were reverted.

### Distance

Traders 80 ms away with 0.5% loss needed no change: 452 ms. At three sites the time by which a chunk must leave depends on the leader, and held operations missed it.

| Clients hold operations until | p99, ms | Held past a cut | Failed, all at the step in rate |
|---|---|---|---|
| 20 ms before the announced deadline | 662 | 5.5% | 0.05% |
| 50 ms before it | 618 | 2.0% | 0.6% |
| They hold none, for 19% more envelopes (6686f89) | 597 | 0.02% | 0 |

### Simulator seeds and power loss

About 89,000 seeds on ad266ef and a871644 had four failures, and two more were known. Each passed on its own commit with its fix alone.

| Seed | Cause |
|---|---|
| 5118042 | After a failover, only the gateway that acknowledged first got the reveal. The other attested a miss, and an honest trader paid |
| 6280087 | A gateway closed its sessions, its resent chunk was cut much later, and it attested those traders' misses |
| 5070894 | An idle client asked for the subkeys of an ended epoch until its order was refused |
| 5070219 | With two lying matchers, a restarted ledger node heard from too few to become ready, and polled only while idle |
| 20288 | The simulator's own: a corrupted replay flipped a forgery's batch number into the one that it had signed with a quorum's keys |
| 21010 | The simulator's own: a liar panicked on the other's corrupted request |

The first power-loss run lost the nodes' configuration files, which its script had not synced. The second reported 525 wrong results, because the check's model lacked the
documented limit of 64 key changes per batch, which a backlog reaches. With 4,096 traders the check's one process could not sign fast enough, so later runs have 256.

### Final runs on e114bd6

Rows ran side by side on disjoint machines. Each entry is the p99 in ms and the failed share of one run of 60 s.

| Row | Machines | Runs |
|---|---|---|
| 1,000,000/s | A | 426, 0; 399, 0; 427, 0 |
| 2,000,000/s | A | 1,036, 4.1%; 916, 0; 1,432, 5.1% |
| 1,500,000/s | B | 1,649, 0.32%; 838, 0.12%; 802, 0.76% |
| 1,500,000/s, trader reveals | B | 1,722, 2.0%; 764, 1.1%; 714, 0.75%. Honest fees: 3,991, 2,547, 7,448 |
| The same, added after B's first run | A | 555, 0.045%; 537, 0.021%. Honest fees: 32, 0 |
| 40,000 connections, 8 gateways | C | 321, 0; 315, 0; 313, 0. Without the cache 316, 0 |
| 40,000 connections, 3 gateways | C | 58,917, 82%; 66,322, 86%; 65,733, 80% |
| Distant traders | D | 455, 0; 461, 0; 450, 0 |
| Three sites | D | 631, 0.36%; 603, 0; 596, 0 |

The short runs were too favourable: three gateways that had passed once collapsed every time. Above 700,000/s the checker also falls behind, and the generators
then buffer their history, which may add stalls of their own. Why B was worse than A was not established, nor why the first run at three sites refused orders for 30 s.

B's second run with trader reveals had 645 reports of P7, of which those listed are in one batch and on the hot trader's connection. Seed 10321853 gives the same report.
There, two reveals left together for one gateway and did not count, and the other gateway then acknowledged only the later envelope, whose second reveal counted. The checker knows
only the first time of sending, so since a871644 that rule is wrong after a failover. It is not corrected yet, and the real run was not traced. The second collapsed run reported P8 once, because clients saw a settlement 11 s late.

The power-loss runs applied 13.4 million operations with escrow and 13.2 million with trader reveals. In the latter, 5,617 honest envelopes were unrevealed and only 2,629 of them excused, though nobody was charged.

### Final runs on 8d7393f

Each run had 60 s at the full rate, a new seed and default settings. Two layouts ran side by side, each with 7 matchers, 32 ledger processes and 2,000 connections.

| Layout | Matcher cores | Ledger machines | Gateways | Generator machines |
|---|---|---|---|---|
| Large | 8 | 8 of 4 cores | 8 of 8 cores | 6 of 8 cores |
| Small, for 250,000/s | 4 | 3 of 4 cores | 6 of 4 cores | 2 of 4 cores, or one at each of three sites |

| Row | Settled, 1,000/s | p50, p99, ms | Failed, % | Highest steal time |
|---|---|---|---|---|
| Escrow, 1,000,000/s* | 999 | 266, 503 | 0 | Gateway 29%, matcher 19% |
| | 1,000 | 230, 377 | 0 | |
| | 1,000 | 231, 437 | 0 | |
| Escrow, 1,250,000/s | 1,249 | 257, 500 | 0 | |
| Escrow, 2,000,000/s* | 1,875 | 371, 1,507 | 5.8 | Gateway 25%, the hot trader's 11% |
| | 1,984 | 335, 682 | 0.39 | Matcher 26% |
| | 1,968 | 330, 1,735 | 1.2 | Matcher 31% |
| Trader reveals, 1,500,000/s* | 1,414 | 405, 642 | 0.63, unrevealed | Gateway 27%, the hot trader's 14% |
| | 1,423 | 388, 658 | 0.095, refused | Matcher 22% |
| Distant traders | 248 | 308, 497 | 0 | |
| | 248 | 322, 517 | 0 | |
| | 248 | 317, 823 | 0 | Generator 20%, gateway 18% |
| Three sites | 248 | 415, 580 | 0 | |
| | 250 | 362, 537 | 0 | |
| | 248 | 382, 549 | 0 | |

After the three runs with an asterisk, two gateway machines were replaced: the hot trader's, and the one with the most steal time. Steal time was examined only for some runs.

**The limit at 2,000,000/s.** In the first run it was the hot trader's gateway. It sent 1.9 times the others' bytes, took a mean of 391 instead of 240 ms from its first chunk to the acknowledgment,
and refused 33,660 envelopes, against at most 28. In the other two it was the matchers. Their machines were only 38 to 63% busy, but at p99 ordering a cut took 156 to 190 ms and clearing about 150,
and some waited seconds for verdicts. Each time one matcher lost over a quarter of its time to its host; there was no run without that.
The medians take 130 to 150 ms from the acknowledgment to the publication: clearing 50, the ledger's slowest node 38 to 55, and accepting keys 21.
No generator machine was more than 46% busy. The checker ends over a minute after the load, so the generators buffer their history, as before.

**The first run with trader reveals (seed 3884228955) had 472 reports of P7, and was not traced.** The 20 that the report lists are on the hot trader's connection in one batch, about 6 s after the step in rate:
an envelope is unrevealed, although a reveal sent right behind it counted. An unconfirmed guess is that a later failover repeated all reveals, which hides an earlier repetition from the checker.
That run also left 540,487 acknowledged operations unrevealed, and charged honest traders 328 units. No other run had a violation, a lost acknowledged operation or an honest fee.

Distant traders were slower than on e114bd6, with 4-core matchers and two generator machines that were two thirds busy. The two commits were not compared on the same machines,
so a regression is not excluded. In each run, 7 to 8% of the operations were held past a cut.

## Release 0.4.0

Seven matchers, 8 gateways and 8 generators of 8 cores, 8 ledger machines of 4, and a coordinator of 8. Each row is one run of `peak` with escrow, 60 s at full load.

| Commit | Offered/s | Settled/s | p50, p99, ms | Failed | Disk bytes per operation and matcher | Note |
|---|---|---|---|---|---|---|
| 2b02bc5 | 2,000,000 | 1,999,435 | 328, 532 | 0 | 55 | 12 reports of P1: the hot trader's expiries were still unconfirmed at the end (`sdk-statuses.md`) |
| 2b02bc5 | 3,000,000 | | | | | No report: the hot trader's generator fell 1 GiB behind on its link. Updates now queue for a minute |
| a38381b | 2,000,000 | 1,998,433 | 347, 1,092 | 0.048%, all expired | 55 | No violation. One gateway's host had taken more time from it than it used, summed over three runs; whether that caused the tail was not traced |
| a38381b | 3,000,000 | 2,981,951 | 382, 638 | 0.16% | 42 | Small traders bundle more, which lowers the bytes |
| a38381b | 1,000,000 | 996,622 | 229, 347 | 0 | 62 | |
| a38381b | 1,000,000 | 999,302 | 217, 328 | 0 | 62 | Disks capped at 125 MiB/s and 3,000 IOPS. The slowest order took 0.49 s |
| a38381b | 1,600,000 | 1,597,532 | 276, 408 | 0 | 58 | |

The pacing of snapshots and checkpoints was on in every run, so its own gain is unmeasured.

### 8295a2e

The same layout, with the build profile. No run had a violation.

| Offered/s | Seed | At full load, s | Settled/s | p50 / p99 / p99.9 / max, ms | Failed | Cores: matchers / gateways / ledger | Report after, s |
|---|---|---|---|---|---|---|---|
| 1,000,000 | 7311 | 60 | 998,960 | 202 / 315 / 345 / 441 | 0 | 14.9 / 4.8 / 3.5 | 9 |
| 1,000,000, matchers' and ledger's disks capped | 7314 | 300 | 999,668 | 232 / 378 / 438 / 595 | 0 | 18.5 / 4.9 / 4.0 | 9 |
| 2,000,000 | 7312 | 60 | 1,704,849 | 283 / 4,661 / 5,456 / 5,690 | 9.4% | 24.4 / 7.8 / 7.5 | 38 |
| 2,000,000 | 7313 | 30 | 1,989,165 | 305 / 513 / 614 / 675 | 0 | 27.0 / 7.4 / 7.3 | |

**Open: a lasting backlog at 2,000,000/s.** In seed 7312 the slowest operation rose to 5 s within 12 s of the step and stayed above 4 s. The market makers had 13% refused, nearly all in their SDKs, while the other traders' p99 was 475 ms
and no stage was slower than in the good run. No node was bypassed, and steal time was low. My guess is that the hot trader's gateway, once limited, never granted enough to drain that trader's queue, and never
declared an overload, so the SDK held orders for its whole timeout. I sampled the shares only in seed 7313, where one gateway was limited once and recovered. 2c13b09, which slows the budget's growth, was not tested by itself.

50,000 simulator seeds from 52000000, a tenth of them with the archive, had three failures. Both causes were defects, and e63b9af and 21db37f fix them.

### e1db9bf and 4e06d5b

The same layout, with 60 s at full load. No run had a violation. Runs of 4e06d5b traced the garbage collector.

| Commit | Offered/s | Seed | Settled, 1,000/s | p50 / p99 / p99.9 / max, ms | Failed | A matcher's highest steal time |
|---|---|---|---|---|---|---|
| e1db9bf | 1,000,000 | 118423579 | 999 | 214 / 328 / 365 / 631 | 0 | 46% |
| e1db9bf | 2,000,000 | 972918181 | 1,998 | 273 / 484 / 692 / 891 | 0 | 12% |
| e1db9bf | 2,000,000 | 975028939 | 1,999 | 266 / 430 / 562 / 887 | 0 | 7% |
| e1db9bf | 3,000,000 | 20883708 | 2,496 | 375 / 5,800 / 6,513 / 7,108 | 10.7% | 28% |
| 4e06d5b | 3,000,000 | 131913836 | 2,348 | 334 / 6,046 / 6,562 / 6,708 | 15.3% | 10% |
| e1db9bf | 1,500,000, trader reveals | 2913519320 | 1,420 | 366 / 490 / 551 / 664 | 0.27%, honest fees 10,145 | 26% |
| 4e06d5b | 1,500,000, trader reveals | 2382616095 | 1,415 | 337 / 454 / 537 / 714 | 0.27%, honest fees 4,226 | 4% |

**3,000,000/s reproduces the lasting backlog.** The other traders' p99 was 724 and 876 ms, and the matchers' machines were 54 to 71% busy. I expected a low credit, but in the second run
the hot trader's gateway showed its highest level, about 174,000 units, in 57 of 60 samples. Whether that ceiling or the SDK limits the trader was not traced.

**Trader reveals fail in three or four seconds of a run.** Most of those lose 54,000 to 70,000 operations at the hot trader's gateway, probably one batch of that trader.
Collections on that gateway took under 10 ms. A retransmission timeout would fit, but segments were retransmitted in most other seconds too, and timeouts were not counted.

These ramps of 4e06d5b have 12 s per step, so they overstate the sustained rate. Entries are the rate in thousands and p99 in ms. Nothing failed unless stated.

| Matcher cores | Gateways | Steps |
|---|---|---|
| 2 of the machine's 8 | 8 | 400: 296. 500: 338. 600: 344. 750: 393. 900: 489 |
| 4 of 8 | 8 | 1,000: 388. 1,250: 362. 1,500: 569. 1,750: 485. 2,000: 506 |
| 8 | 8 | 1,500: 517. 2,000: 474. 2,500: 592. 3,000: 1,057, 3.0% failed |
| 8 | 4 | 500: 299. 1,000: 333. 1,500: 382. 2,000: 441. 2,500: 4,067, 4.5% failed |
| 8 | 2 | 500: 356. 1,000: 1,339, 0.47% failed. 1,500: 996, 2.6%. 2,000: 22,839, 52%. 2,500: 42,860, 64% |

The tunnels of a confined matcher run on its machine's other cores, which favours the first two rows. Two overloaded gateways still collapse.

### Why honest traders paid at 1,500,000/s

A copy of bd69035 logged each large acknowledgment, reveal and attestation, and every gateway and generator sampled its kernel's TCP counters each 20 ms.
It ran with trader reveals on 7 matchers of 8 cores, 6 gateways of 4 and 4 generator machines: 1,423,000/s settled at p99 517 ms, with 0.007% failed and 2,712 units of honest fees.

All 5,912 failed operations were in one second. In that second one gateway and one generator machine each counted over 100 retransmission timeouts, and lost retransmissions too.
Apart from one timeout elsewhere, the run had no other. The hot trader, on another link, revealed within 15 ms of each acknowledgment there. So the path between a healthy gateway and its traders
lost packets for about a second, which the gateway cannot tell from withholding. The two earlier runs lost whole batches of the hot trader and had no such counters, so for them this cause is an inference.

I considered excusing a connection whose socket has retransmitted. A trader can cause that by dropping one packet, so withholding would be free. Escrow has no such failure.

### Distant traders at e87784e

Traders 80 ms away with 0.5% loss each way, at 250,000/s, with matchers and three gateways of 4 cores: p99 492, 513 and 522 ms (seeds 41001 to 41003). Nothing failed, and there was no violation.

### Thirty minutes at f114cb7

250,000/s with matchers of 3 cores (seed 41011): p99 352 ms, and nothing failed. From minute 5 to minute 29, the matchers' RSS went from 4,392 to 4,394 MiB,
the gateways' stayed at 766 MiB, and the ledger machines' grew by 0.5 to 1.7%.
