# Five chunks per gateway and batch

**Problem.** Each chunk costs every matcher a wake-up, a signature, a log record and a reference, and one of under 32 envelopes is verified seven times. With 50 ms batches a gateway sent about 14 per batch.

**Half of the cause was a rule for distant sites.** A gateway announced no deadline if the view timeout exceeded the batch interval, and `low-latency` has 100 and 50 ms.
So under that preset no SDK held operations for a cut, and the gateway used its schedule for unknown deadlines.

## Measured

`peak` at 250,000/s with escrow on an otherwise idle 32-core machine. The variants took turns of 7 s within one run, of which the last 5 s count. The flushes are relative to the deadline, with the interval I and a step s of min(I/24, 3 ms).
Each cell has one figure per turn. With 50 ms they are from two runs, and a third on a busier host follows in parentheses. A fourth run was starved by the host, and is omitted.

| 50 ms batches | Matcher cores | Gateway cores | Generator cores | Settlement p99, ms | Held past a cut, % |
|---|---|---|---|---|---|
| 0.5.0 | 10.56, 10.52 (10.59) | 3.76, 3.73 | 6.78, 6.66 | 102, 99 (211) | 0.27, 0.23 |
| Deadlines announced | 9.95, 10.14 (9.95) | 3.44, 3.39 | 6.03, 5.91 | 97, 96 (145) | 0.61, 0.28 |
| **And -0.3 I, -3s, -s, 0, +s, or at 4,096 units** | 9.10, 9.15 (9.59) | 3.33, 3.32 | 5.86, 5.88 | 94, 94 (114) | 0.38, 0.31 |
| Or -I/4, -s, 0, +s, or at 8,192 units | 9.94, 8.81 (9.42) | 3.39, 3.23 | 5.99, 5.72 | 120, 103 (139) | 0.72, 0.55 |
| Or each third of I, the last at -1 ms | 9.28, 8.77 | 3.36, 3.28 | 6.11, 5.82 | 118, 109 | 1.5, 0.58 |
| The four flushes without the announcement | 9.67, 9.30 (9.60) | 3.79, 3.66 | 7.22, 6.99 | 119, 125 (144) | 0.41, 0.13 |

| 200 ms batches | Matcher cores | Settlement p50, ms | p99, ms | Held past a cut, % |
|---|---|---|---|---|
| 0.5.0 | 6.31, 6.37, 6.14, 6.03 | 164 to 169 | 264 to 269 | 0.04 |
| **Five flushes** | 6.37, 6.24 | 169, 164 | 269, 265 | 0.03 |
| Four flushes | 6.71, 5.90, 5.92, 5.81 | 173 to 180 | 299 to 305 | 0.4 |
| Each third | 6.18, 5.61 | 274, 265 | 405, 402 | 8 |

**Three chunks lose.** They save 0.1 cores more, but the last one is large, and its verification delays the cut. The gateway also learns the deadline from the first chunk that misses a cut, so it needs flushes on both sides of it.
With 200 ms batches the chosen schedule changes nothing measurable.

The probe after the deadline is now one step late at most, so an early deadline might never be corrected. A chunk that follows the deadline and makes the cut therefore moves the estimate too, to at most one step after that chunk.
That rule was added after these runs, and `TestLastIncludedFlushFollowsTheCut` fails without it. Deadlines under `low-latency` were not measured with round trips of 10 ms.

**An early deadline still cost latency while it was being corrected.** After slow links, `TestFlowIsNormalTenBatchesAfterAFaultDuringAnOverload` failed in 2 of 6 seeds, and in 1 of 30 on a later commit: envelopes that could have made the cut waited for the next batch's flush.
So while the last cut included the probe, further flushes follow until the next notice, each after half of the time since the deadline. Those 30 seeds then passed, and the unit test's model counts 5.1 chunks per batch.
