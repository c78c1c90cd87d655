# Congestion collapse with 40,000 connections

## Problem

At 7c8cef5, `peak_40000_connections` with escrow failed 54% of its operations on 22 cores, at p99 22 s, and 80% on three gateways of 4 cores. Neither recovered.
TLS handshakes were a third of a gateway's profile and 43% of a generator's. Counters of every message and SDK decision, printed twice a second, showed the loops below.

Unless stated, a figure is one run of 12 to 15 s at 250,000 operations/s, on separate Zen 5 VMs of 4 cores whose traffic crosses user-space tunnels.
Their speed differed between sets of machines by about 25 ms of p99.

## The floor

| Per envelope of a light client, with escrow | Before | After |
|---|---|---|
| Writes, and as many reads | 3 | 2 |
| Packets, with TCP's acknowledgments | 6 | 4 |
| Timers in the client | 1 to 2 | 1 to 2 |

An idle client had 4.5 timers per second and now has 2.5. It gets one frame every 2 s, and probes its standby every 30 s on average. Keep-alive packets were 4% of all packets, and now start after 60 s.
The pollers wake once per millisecond, whatever the rate. With 66,000 envelopes per second and [19 us per message](client-sockets.md#the-floor) on loopback, the kernel's floor is 2.5 cores, half of it
in the gateways. Three gateways measured 23,000 reads and as many writes per second each. On one machine, system calls are 21% of all CPU time, and no function exceeds 3%.

## The loops

| Slowness caused | Now |
|---|---|
| Four probes per second from each waiting client, three times the rate of envelopes | One probe is outstanding at a time, and all timeouts double when one expires needlessly |
| A new handshake after 1.5 s of silence | The primary stays open until another link has answered |
| A swap for half of the clients after a common pause, since either link answers first | A late reply counts for nothing, and restarts the primary's timeout |
| After a failover, an immediate dial for a new standby by each overdue client | It keeps its random delay |
| Key exchanges for clients that had left, ahead of the established connections | They are skipped, and accepts and dials yield to a backlog |
| Lost packets, and 200 ms or more for each | Writes beyond a burst of 512 are paced, and a connection's waiting frames leave together. The rate halves when the host drops packets |
| A scan of the same recent batches for each group of resuming streams | The gateway reads each batch once |
| A copy of every chunk older than 400 ms, to seven matchers, behind the originals | The timer restarts whenever a cut includes an earlier chunk. Not measured by itself |

Standbys also filled the gateways. A full gateway now closes the oldest one, whose client waits 5 to 10 minutes. Opening standbys only on demand was rejected by argument: a pause of the host would start 40,000 handshakes.

## What each step gained

| Run | Change | p99, ms | Failed |
|---|---|---|---|
| One machine, 22 cores, nearly all busy | None | 21,955 | 54% |
| | The first three rows above, and acknowledgments that accompany their outcomes | 581 | 0 |
| Three gateways | The same, with eviction | 420, 417 | 0 |
| | No `NextCut` in such acknowledgments; oldest orders first; idle streams skipped | 406 | 0 |
| | Paced at 32,000, or 64,000 writes per second | 362, 343 | 0 |
| | 2,000 connections, for comparison | 315 | 0 |
| Other machines | Paced at 40,000, or 64,000. Only the latter lost packets, so 48,000 was chosen | 364, 370 | 0 |
| Three gateways on contended hosts, 42 to 60 s | A fixed rate, and one that follows drops and exempts large messages | 3,543, 534 | 0.28%, 0 |
| The same, all paused for 2 s of 18 | The same. Drops lasted 8 s, and 2 to 4 s | 6,808, 3,752 | 12.7%, 2.3% |
| One of six gateways killed | Before, and after the standby's delay, the SDK's pacing and the batch cache | 2,994, 439 | 0.005%, 0 |
| Six gateways, trader reveals | 0.2.0, and this design | 517, 474 | 0.54%, 0.51% |

Pacing costs little at p99, because the frames that wait belong to the orders that arrived last. It raises the median of reads from 13 to about 25 ms.

## What remains

| Run, with escrow unless stated | p50, p99, slowest, ms | Failed | Target |
|---|---|---|---|
| Three gateways, 60 s | 237, 541, 1,260 | 0 | 300 ms: missed |
| One of six gateways silent for 12 s of 30 | 207, 319, 1,049 | 0 | 500 ms: met. 1 s: missed |
| 32 Zen 3 vCPUs at 57f459b, 24 s | 181, 288, 348 | 0 | 170 ms, 275 ms and 8 cores: missed, 13.0 cores |
| The same, 14 s, with a gateway killed | 194, 332, 595 | 0 | Met |
| With a gateway silent | 180, 368, 1,016 | 0 | 500 ms: met. 1 s: missed |
| 2,000 connections: killed; silent | 158, 257, 288; 159, 406, 683 | 0 | Met |
| 40,000 connections at 63ee2f1, 10 s, a busy host | 203, 346, 523 | 0 | |
| The same with trader reveals; 0.2.0 | 350, 488, 609; 314, 420, 462 | 0 | No worse: missed |

Each of three gateways uses 1.05 cores, and its machine's tunnel about 1.4. The tunnel's queue still overflows whenever the host takes more than about 3% of that machine's time.
With trader reveals, the last acknowledgments leave up to 50 ms after the cut. A gateway's attestations then probably miss the close, so that the speculated result is wrong; that was not traced.

## Wrong guesses

- Waiting acknowledgments and pacing had both been tried and dropped. The first needed a longer wait than 40 ms, and the second needed the order of delivery.
- A waiting acknowledgment carried a `NextCut` that was 80 ms old, so 7% of the operations were held past a cut.
- Pacing only settlements was not enough: after a pause, probe replies and acknowledgments overflowed the queue as well. Pacing everything was too much, since
  with trader reveals the wait counted against the trader's window. Those acknowledgments are exempt.
- An envelope with a bad signature waits 5 s for its expiry. Counted as pending work, it raised its client's timeouts to 1.5 s, and the slowest operation of a failover to 3.7 s.
- A fixed rate that lost nothing on one set of machines lost a tenth of the packets on another.
- The `query-flood` client seemed to delay others through its queries. Once its orders rested, the others had p99 293 ms and no failed read; while it placed them, 782 ms, nearly all in clearing.
- Prefetching the next connection and its TLS state gained nothing in the echo benchmark, and was removed.

## The gateway's profile in 0.4.0

Escrow at 250,000/s for 15 s, on a shared machine, one run each. The gateways used 2.3 of the nodes' 10.0 cores with 2,000 connections, and 4.7 of 14.5 with 40,000.
System calls were 35% and 42% of a gateway's time, and no function of its own reached 2%. The matchers alone used 6.2 and 8.1 cores, so no change to the gateway can reach the targets of 6 and 8.

| Attempt | Result | Kept |
|---|---|---|
| Poll every 4 ms instead of every 1 ms | Three alternating runs of 8 s: 2.3, 2.3 and 2.5 gateway cores instead of 2.3, 2.4 and 2.4 | No |
| One packet per client and batch also with 2,000 connections | Not built. All socket writes are 14% of a gateway's time, so it would save about 0.15 cores, and delay each acknowledgment until its outcome | No |

## Bulk transfers in the poller's queue

Since f114cb7, connections with a bulk transfer have their own run list, and e9be14c keeps the order of arrival between the two lists.
In one pair of 24 s runs with 40,000 connections, p99 was 265 ms with the list and 281 without. The host's speed differed between the two,
so the better figure is the market makers' p99 minus the other traders': 7 ms instead of 11.
