# Where the time goes, after the paced window and the shorter path

## The question

The paced window, three syncs in series, early shares, the nonce index and the chunk schedule have replaced most of the path of [the first run](where-the-time-goes.md). One machine still saturates below 1,000,000/s.
On separate machines, what rate settles now with each preset, do the gateways' and the matchers' windows limit a load below the capacity, and which phase is the longest?

## Method

Commit 887b0c14 ran as in the first run, whose definitions apply, with one difference: the ledger had six machines of 4 vCPUs with one process each, instead of 32 processes on eight.
The machines had AVX-512, and were at least 3 ms apart by round trip. A busy loop on all of them showed at most 1% of steal time on 23 of 28, and one gateway with 23% was replaced. Under load the steal time was far higher, as below.
Each column is one run, with the seeds 4201 to 4203, and none had a violation. The baseline did not run on these hosts, so **differences from the first run mix the code with the hosts.**

## Time against the limit

| | E: 50 ms | F: 50 ms | G: 200 ms |
|---|---|---|---|
| Offered/s | 2,000,000 | 1,000,000 | 2,000,000 |
| Settled/s | 1,576,000 | 998,000 | 1,576,000 |
| Failed, nearly all refused as overload | 21% | 0 | 21% |
| Of small traders' operations; of cancels | 0.10%; 0 | 0; 0 | 0.64%; 0.03% |
| Operations per envelope | 4.7 | 3.9 | 5.3 |
| Typical operation, ms | 277 | 158 | 369 |
| Its limit | 57 | 53 | 166 |
| Slowest 1%, ms | 1,366 | 467 | 1,446 |
| Its limit | 82 | 78 | 264 |
| Slowest 1% over the limit | 17 | 6.0 | 5.5 |
| Longest gap in settlement, ms | 214 | 245 | 297 |

The limit is counted as before: the wait for the cut, ten hops of 1.5 ms, three syncs of 2 ms, and a perfectly divided clearing of 11, 7 and 45 ms.
The equal rates of E and G looked like a fixed cap. They are a coincidence: the failed share varied from 2 to 65% between E's seconds, and from 1 to 33% between G's.

## Phases

Each cell is in ms: the median on the node that completes half of its role, 90% of it, and all of it. In parentheses is the median node's slowest 1%.

| Phase, in order | E | F | G |
|---|---|---|---|
| Matchers agree on the cut | 38, 39, 39 (97) | 29, 29, 30 (98) | 23, 27, 60 (84) |
| of which each sync of a vote | 2.7, 4.7, 7.5 (28) | 3.2, 5.0, 5.0 (25) | 2.1, 2.6, 8.4 (22) |
| Wait for earlier batches and signatures | 0.1, 0.1, 0.1 (25) | 0.1, 0.1, 0.1 (31) | 0.1, 0.9, 13 (30) |
| Admit envelopes | 5.6, 8.4, 10 (31) | 4.6, 5.5, 5.6 (29) | 7.7, 11, 20 (25) |
| Accept keys | 3.4, 4.7, 5.6 (32) | 2.4, 2.7, 3.3 (22) | 11, 12, 12 (37) |
| Decrypt | 4.3, 6.8, 8.7 (26) | 3.6, 4.3, 4.6 (20) | 7.8, 10, 16 (19) |
| Clear | 34, 42, 46 (93) | 30, 32, 33 (76) | 50, 61, 111 (121) |
| Wait for five result signatures | 37, 44, 45 (225) | 0.1, 20, 20 (170) | 8.6, 20, 26 (60) |
| Ledger, from the certificate until durable | 15, 32, 42 (103) | 7.9, 22, 25 (67) | 39, 58, 83 (182) |
| Ledger, until applied | 22, 37, 42 (147) | 12, 22, 24 (59) | 76, 103, 105 (188) |
| Gateway publishes | 0.5, 0.7, 0.8 (7) | 0.8, 0.8, 0.9 (5) | 0.8, 1.1, 1.3 (27) |

## What the machines did

Percent of all vCPU time, as means of each role's machines, with the first run's columns.

| Role, run | Computing | Sending | Disk | Host | Idle | Host, least and most |
|---|---|---|---|---|---|---|
| Matchers, E | 50 | 15 | 3 | 9 | 22 | 2, 23 |
| Matchers, F | 39 | 14 | 3 | 14 | 30 | 1, 28 |
| Matchers, G | 38 | 11 | 2 | 10 | 39 | 0, 32 |
| Ledger, E | 22 | 14 | 1 | 26 | 37 | 11, 52 |
| Ledger, F | 14 | 12 | 1 | 27 | 46 | 5, 47 |
| Ledger, G | 18 | 14 | 1 | 27 | 41 | 5, 47 |
| Gateways, E | 12 | 24 | 0 | 16 | 49 | 1, 35 |
| Gateways, F | 11 | 26 | 0 | 12 | 52 | 3, 25 |
| Gateways, G | 12 | 23 | 0 | 20 | 45 | 2, 40 |

A matcher wrote 68, 80 and 63 bytes per operation, and its disk was busy 16 to 22% of the time.

## Why the last ones were last

Again slower machines, not more work: in each run, the matcher that was last in admission and decryption had the most steal time. The ledger machine with 47 to 52% was last until durable in all three.
No matcher fell seconds behind, as two did before. In E, matchers 2 and 6 also deferred 5,200 and 1,900 chunks of correct gateways during the run, while matchers 0 and 4 deferred some only at its start.

## What follows

1. **With 50 ms batches, clearing is the limit of the rate.** Batches clear one at a time. At the median one takes 34 ms of the 50, and 42 on the sixth matcher, which is three to four times its limit. So every pause leaves a queue, which the wait for result signatures shows.
   Half of the operations take nearly as long, 30 ms, so the time is in the nine barriers and in workers that lose their vCPU or share it with signature checks, and not in the operations. That is an inference; the nodes were not profiled.
2. **Agreeing on a cut takes 29 to 38 ms,** where four hops and two syncs need 12.
3. **With 200 ms batches, the gateways limited a load for which the matchers had room.** They were 39% idle, but six ledger machines with 27% of steal time took 76 to 105 ms to apply a batch, and the delay reached the gateways' target.
   On quieter hosts 0.4.0 settled this whole load at a p99 of 430 to 484 ms. Whether the paced window is worse than the old controller here needs both on the same hosts.
4. **Overload no longer collapses with 50 ms batches:** 1,576,000/s against 570,000, with 4.7 operations per envelope against 2.2, and no cancel failed.
5. **The tunnels cost more than the gateways:** 18 to 20% of a gateway machine against 17 to 18% for its process.
