# When the SDK sends an operation

## The problem

At 125,000 operations/s the generators used 3.6 cores. In their profile, socket writes took 29% and signing 20%, and a gateway spent
35% of its time reading frames. A broker's connection has about seven operations per batch at the peak, so a bundling interval of 5 ms
almost never joined two of them. Each paid for its own message at both ends.

## Options

| Option | Why not |
|---|---|
| A longer interval | Adds its whole length to p99, since the slowest operations are those that just miss a cut. Not built. |
| The gateway announces the next cut | Needs the round trip in the client and a new API field. Not built. |
| Pooled random signing nonces | A cloned virtual machine would reuse one and leak the key. Not built. |
| Learn the cut's phase from acknowledgments | Chosen. |

Arrival time within a batch has no effect on the result. An envelope sent at time t and admitted to batch N bounds the deadline
of N from below and that of N - 1 from above, in the client's own clock and with the network delay included. The client holds an
operation for a random 50% to 100% of the time that certainly remains, less a margin of 29 ms. An idle client has no
recent bounds and sends at once.

In the unit test's model, with 10 ms of jitter, no operation misses a punctual cut:

| Operations/s on the connection | Operations per batch | Messages per batch |
|---|---|---|
| 35 | 7 | 3.9 |
| 70 | 14 | 5.8 |
| 2,000 | 400 | 13.7 |

The first estimator moved a contradicted bound only as far as the sample. With timers 3% slow it delayed 24% of the operations
by a batch: a client that holds everything has no sample that shows a late cut. It now overshoots, and holds nothing for 8 ms
after the expected cut, which leaves 0.7%. With two of every seven cuts 120 ms late, 2% still miss the second late one.

## Measured

`peak --time-scale 0.2` on 32 cores without AVX-512, alternating, three runs each:

| Commit | Settlement p99 (ms) | Acknowledgment p99 | Operations per signature | Generator cores | Gateway cores |
|---|---|---|---|---|---|
| 53fb07f, 5 ms only | 499, 527, 1,407 | 288, 307, 971 | 3.3 | 5.8 to 6.1 | 3.8 |
| 3364d84, holding | 473, 478, 481 | 265, 272, 270 | 3.8 | 5.0 to 5.1 | 3.25 |

The 1,407 ms run was overloaded on a busy host and is left out of the other columns. Latency fell although operations wait longer, probably
because the submissions moved out of the 60 ms after a cut, when acknowledgments, reveals and the previous batch's clearing compete for the cores.

## Holding longer, and shorter

`missed_cut_share` now shows what holding costs. I expected fewer messages to lower the latency, and the opposite happened. Quiet Zen 3, `--time-scale 0.2`, alternating:

| Workload | Variant | Settlement p99 (ms) | Held past a cut (%) | Generator cores |
|---|---|---|---|---|
| `peak` | As above | 396, 400, 403 | 0.16, 0.27, 0.27 | 3.9 |
| | Margin 22 ms, a quarter of the drift | 412, 410, 405 | 0.44, 0.40, 0.41 | 3.6 to 3.8 |
| 500,000/s | 50% to 100% of the slack | 530, 480, 450 | 4.8, 1.4, 0.9 | 5.3 to 5.6 |
| | 17% to 83% | 470, 451, 450 | 0.9, 0.7, 0.8 | 6.0 to 6.1 |
| One signature each | 50% to 100% | 615 (7.6% failed), 474, 497 | 4.8, 0.7, 0.8 | 6.2 to 6.3 |
| | 17% to 83% | 508 (0.8% failed), 441, 453 | 1.4, 0.1, 0.2 | 6.3 to 6.4 |

The host was contended during the first pair of the last four rows, and somewhat more in each run of the narrower range. The third pair is the cleanest: equal at
500,000/s, and 44 ms apart with one signature per operation. The wider range costs 15% more messages in the unit test's model, so only clients that do not bundle use it.
