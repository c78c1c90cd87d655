# Where the time goes inside the nodes at 2,000,000/s

## The question

[The second run](where-the-time-goes-2.md) inferred, without profiles, that a batch's 34 ms of clearing and the 29 to 38 ms of agreeing on a cut are spent in barriers and in waiting for a CPU.
One machine cannot offer 2,000,000/s to matchers that have 8 cores each. What do CPU profiles and execution traces of the nodes show at that rate, with 50 ms batches?

## Method

Commit 60fd7702 ran as in [the first run](where-the-time-goes.md), with one ledger process on each of eight machines, and the seeds 4301 and 4302. The machines had AVX-512, and were at least 2 ms apart by round trip.
A busy loop showed at most 2% of steal time on each. Under load the matchers had 0 to 20%, the ledger 3 to 60%, the gateways 1 to 24%, and the generators 0 to 63%. Each column is one run, and neither had a violation.
Two matchers, a ledger node and a gateway were profiled for 15 s and traced for 1 s during each run.

| | H | I |
|---|---|---|
| Offered/s | 2,000,000 | 1,000,000 |
| Settled/s | 1,633,000 | 979,000 |
| Failed, all refused as overload | 18% | 0 |
| p50; p99, ms | 274; 1,268 | 139; 3,109 |
| Cores of the matchers; gateways; ledger; generators | 33; 6.2; 7.4; 17 | 23; 5.1; 4.9; 13 |
| Matchers' idle time | 24 to 40% | 33 to 53% |
| Agree on the cut: p50 (p99), ms | 34 (105) | 15 (54) |
| Each sync of a vote | 3.1 (29) | 1.3 (22) |
| Admit; accept keys; decrypt | 7.0; 6.4; 5.2 | 2.5; 2.0; 1.9 |
| Clear | 36 (98) | 17 (75) |
| Wait for five result signatures | 24 (190) | 3.9 (32) |
| Ledger, until applied | 17 (169) | 10 (112) |
| Write a checkpoint; a snapshot | 1,346; 3,162 | 547; 1,259 |

I's p99 is probably that of two generator machines with 40 and 63% of steal time: no gap in settlement exceeded 137 ms, and no node's stage on an order's path had a p99 above 120 ms.

## What the profiles show

A matcher used 4.7 of its 8 vCPUs in H. The clearing took 34% of that, the signatures 18%, workers that spin at a barrier 9%, and decoding and decrypting 11%.
So the clearing computes for about 10 ms of each batch on eight vCPUs and takes 36 ms, while a quarter of the machine is idle. The limit is the schedule, and not the work.

## Two follow-up questions

The 32-core machine reproduces neither effect, so each was put to three machines of the same kind as the matchers':

1. Woken threads start 1 to 3 ms late while vCPUs idle. Which variant of the worker pool shortens a batch's clearing there?
2. A vote's sync waits behind bulk writes. Does it gain if those yield, or if segments are written in advance?

## The next questions

The worker pool, the flow control, the ledger's write path and the cost of an idle trader have changed since. One machine can answer none of these:

1. What do 2,000,000/s and 1,000,000/s now give with 50 ms batches, and which stage is the longest?
2. Do the logs' new segments and direct writes survive a real power loss of the matchers and the ledger under load?
3. `million_traders` needs about 39 cores with its generators. Does it hold its targets when those run elsewhere?

## The main job after those changes

Commit 74fe5829 ran on new machines of the same sizes, at least 3 ms apart by round trip, with the seeds 4303 to 4305. After J, one matcher, one ledger machine and one gateway were replaced for 25 to 36% of steal time.
Each column is one run with 50 ms batches, and none had a violation. **The hosts differ from those of H and I,** so the differences mix the code with the hosts. K's nodes and generators were profiled throughout.

| | J | K | L |
|---|---|---|---|
| Offered/s | 2,000,000 | 2,000,000 | 1,000,000 |
| Settled/s | 1,700,000 | 1,995,000 | 999,000 |
| Failed, all refused as overload | 6.6% | 0.15% | 0 |
| p50; p99, ms | 165; 5,767 | 157; 640 | 102; 556 |
| Small traders' p99, ms | 349 | 468 | 677 |
| Steal time of the matchers; gateways; generators, % | 2-28; 3-25; 3-14 | 3-16; 2-34; 4-16 | 1-22; 2-26; 2-59 |
| Cores of the matchers; gateways; ledger; generators | 27; 6.3; 5.4; 15 | 28; 6.4; 5.4; 15 | 17; 4.8; 3.3; 11 |
| Agree on the cut: p50 (p99), ms | 25 (96) | 24 (71) | 12 (31) |
| Each sync of a vote | 1.5 (22) | 1.4 (18) | 0.9 (13) |
| Admit; accept keys; decrypt | 4.3; 3.7; 2.9 | 4.8; 4.7; 3.2 | 2.1; 1.7; 1.3 |
| Clear | 28 (89) | 31 (84) | 12 (52) |
| Wait for five result signatures | 9.6 (143) | 7.3 (97) | 3.2 (23) |
| Ledger, until applied | 15 (46) | 14 (37) | 7.8 (19) |
| Write a checkpoint; a snapshot | 929; 2,593 | 994; 2,383 | 390; 794 |

- In J, only market makers were slow, and their settlements arrived seconds after their acknowledgments, while the gateways had at most three unsettled batches. That points to the hottest market maker's one connection or thread. It was not traced.
- In L, the gateways' time from a batch's first chunk to its acknowledgment, and from there to its publication, had a p99 of 99 and 61 ms. The rest of the 556 ms is probably the generators' steal time.

## A million traders

`million_traders` ran once on the machines of K, with 200 ms batches and seed 4307. A first attempt was lost, because a timeout of the wrapper ended it during its check.

| Target | Measured |
|---|---|
| The load starts within 120 s | 38 s after the nodes were ready |
| At most 0.1% fail | None failed, of 250,000/s |
| p99 within 300 ms; reads within 100 ms | **481 ms; 255 ms,** with 9 to 41% of steal time on the generators, and 3 to 23% on the matchers |
| All nodes within 48 GiB | **93 GiB:** 7.2 per matcher, 4.3 per ledger node and 1.1 per gateway. Each reserves more on a host of its own |

A snapshot took 7.1 s, a checkpoint 4.0 s and the shards' state hashes 4.4 s. The check took 205 s after the load.

## The last questions

Every comparison above mixes the code with the hosts. On the same hosts, alternately, how does the present code compare with 60fd7702 at 2,000,000/s?
Snapshots now save single orders. Does `deep_books` keep its last phase's p99 near its second's when each matcher has 8 cores, which one machine cannot give them?

## The alternating comparison

60fd7702 (before) and 51346481 (after) alternated on a third set of machines, at 2,000,000/s with 50 ms batches and the seeds 4311 to 4313. No run had a violation.
**These hosts were the worst so far,** although three matchers and a generator had been replaced. One matcher's counters were not fetched, so its steal time is missing; it had 38% and 20% in the first pair.

| Run | Settled/s | Failed | p50; p99, ms | Small traders: failed; p99 | Agree on the cut; clear, ms | A vote's sync, p99 | Steal of matchers; gateways; generators, % |
|---|---|---|---|---|---|---|---|
| Before 1 | 1,198,000 | 39% | 429; 2,079 | 1.3%; 1,522 | 50; 30 | 48 | 0-28; 2-44; 3-39 |
| After 1 | 1,468,000 | 26% | 295; 7,258 | 0.21%; 1,040 | 36; 32 | 31 | 11-28; 1-25; 12-48 |
| Before 2 | 1,309,000 | 34% | 360; 1,630 | 0.07%; 727 | 48; 33 | 56 | 7-47; 0-25; 4-43 |
| After 2 | 1,544,000 | 22% | 292; 1,507 | 0.02%; 712 | 36; 32 | 31 | 3-27; 0-26; 4-42 |
| Before 3 | 1,453,000 | 26% | 270; 1,516 | 0.10%; 812 | 37; 35 | 31 | 3-18; 2-40; 9-49 |
| After 3 | 1,495,000 | 25% | 270; 3,420 | 1.8%; 3,404 | 34; 33 | 37 | 1-32; 2-21; 3-49 |

The later commit settled 3 to 23% more in each pair, but **its p99 was far worse in two.** In the first, market makers' acknowledgments took up to 8 s. The third had a gap of 1.9 s in settlement. Neither was traced.
The smallest gain is in the pair whose syncs were most alike, so part of the others may be the hosts'. Both commits were overloaded here, unlike run K.
The worker pool, which these runs and J to L had, was [removed afterwards](worker-pool.md).

`deep_books` ran once on these machines before the replacements, with 50 ms batches and 7 to 48% of steal time on the matchers. Its phases' p99 were 262, 862, 1,428 and 1,806 ms, and 3.2% of the last phase failed.
A checkpoint took 5.7 s and a snapshot 6.7 s, and the matchers used 18 cores at 400,000/s. That misses the target, and does not separate the hosts from the code.
