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
