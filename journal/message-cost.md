# The cost of a message in gateways and the ledger

## Problem

At 250,000 operations/s the gateways used 1.8 cores with 2,000 connections and 4.3 with 40,000, and the ledger 1.4 to 1.7. The goal was half of each. It was missed.

All figures are from a 32-core VM that other jobs kept at a load average of 60 to 150, unless stated otherwise. Two runs on it differ by more than any change below.
So a *paired* run starts the even gateways and ledger nodes from the old binary and the odd ones from the new, and compares their CPU time.

## Roofline

With 40,000 connections the gateways make 76,000 reads and 84,000 writes of client sockets per second. On loopback a write also runs the receiver's TCP and its acknowledgment.

| Part of 5.3 gateway cores, by `perf` | Share | Floor |
|---|---|---|
| Socket writes, 16 us each; reads, 4 us; `epoll` | 35% | The same: one packet each way per client and batch is already reached |
| The scheduler and thread wake-ups, 23,000 switches per second | 15% | About a third |
| First accesses to a connection's objects: about 30 functions at 0.3 to 1.3% each | 18% | About a quarter, if the misses overlap |
| Allocation and collection | 9% | |
| Chunks and other traffic with nodes | 7% | |

So the kernel alone needs 1.9 of those cores, and half of 4.3 would leave almost nothing for the rest.
With 2,000 connections each sends 3.9 messages per batch, and each read then also sends a TCP acknowledgment. Reading is 45% of a gateway's time, and only the SDK's [flush schedule](latency.md) can lower that count.

The 32 ledger nodes used 1.8 cores between snapshots: apply 0.46, the scheduler and the runtime's monitor thread 0.29, validation 0.16, the log 0.09, hashing, the index and collection 0.08 each, and queries and excerpts 0.06 each.
Three replicas do each of these by design. Nothing in the commit path is above a tenth.

## Changes

| Change | Gain |
|---|---|
| A small chunk waits for two thirds of the time until the deadline, instead of half with a limit of 33 ms | 8 chunks per gateway and batch instead of 15, by calculation. From 2,048 units on, the old spacing applies |
| A turn prefetches the connection's objects, those of `crypto/tls` included, and the publisher prefetches 16 sessions | Not measured by itself. Most of those functions left the profile, and the prefetches take 2% |
| Far from a deadline, the poller waits up to 5 ms. A bulk transfer or trader reveals keep 1 ms | With the fewer chunks, a quarter fewer context switches. The median read takes 1.2 ms longer |
| `recvfrom` instead of `read`; fewer allocations per acknowledgment; a slice is parsed once for all excerpts | Not measured by themselves; each about 1% by the profile |
| A trader's order tables merge below a quarter full instead of an eighth | See [memory](#memory) |

`sendto` would save another 1.5%, but the metric of sent bytes reads `/proc/self/io`, which does not count it.

Together, on a quiet 32-core machine: `peak_40000_connections` with 15 s at full load, alternately, no failure or violation. The new commit lacks the smaller allocations.

| Commit | Gateway cores | Matcher cores | Ledger cores | p50, ms | p99, ms | Read p50, ms |
|---|---|---|---|---|---|---|
| c6940ed | 4.28, 4.02, 4.28 | 8.52, 7.28, 7.71 | 1.69, 1.36, 1.44 | 192, 176, 181 | 305, 284, 287 | 6.7, 6.2, 6.1 |
| 86668c5 | 3.69, 3.66, 3.51 | 7.05, 6.82, 6.71 | 1.40, 1.37, 1.33 | 175, 174, 170 | 281, 283, 274 | 7.7, 7.6, 7.3 |

The host delayed the first run of c6940ed most. In one paired run each, the new gateways used 20% less CPU time with 40,000 connections and 17% less with 2,000, and the new ledger nodes 4% and 1% less.

The benchmark starts eight gateways for 40,000 connections and three for 2,000, with the same envelopes. That explains part of the matchers' higher cost:
at 17,000 operations/s they used 1.4 to 1.6 cores with two gateways, and 2.1 to 2.3 with eight. The rest is probably contention with the generators.

Three gateways held the 40,000 connections for 18 s on the shared machine at p50 178 ms and p99 287 ms, with no failure (one run). Each used 1.3 cores and at most 585 MiB, but was not confined to 4 cores. The matchers used 5.7.

In 11 s of `peak`, the mean `ledger_durable` was 5.4 ms on the slowest node, which hosts the hot shard, and 4.6 ms on the median one. In a run on a busier host, two nodes without that shard had 1.6 and 2.4 times the median; that was not traced.

## Not built

| Idea | Why not |
|---|---|
| Sync the slices before the certificate | The certificate needs a second sync, and a sync of 100 KB takes about as long as one of 1 KB |
| Delay TCP's acknowledgments | A reply follows after 100 ms or more, so the timer would send the same packet, only outside the process's CPU time |
| Leave a trading connection unread until the deadline | Its queries and probes would wait as long, and the SDK's round trip estimate would follow them |
| A TLS record layer of our own | It would replace about 5% of a gateway by cryptographic code to maintain |
| Timer slack for the monitor thread | [Tried](node-sizing.md) without gain |

Prefetching had [failed before](many-connections.md#wrong-guesses) in the echo benchmark. That attempt was probably measured with connections that fitted in the caches.

## Many gateways

With 32 gateways, 6,000 connections and 18,000 operations/s on a starved host, settlement stopped for 43 s. Reports listed about 480 chunks, and correct matchers exceeded each other's limit on reports.
That limit now follows the receiver's pool, and there are fewer chunks.

Afterwards 200,000 connections to 32 gateways opened in 173 s on the same machine, and took about 43 GB with all nodes and generators. During 80,000 operations/s, 49 batches settled in 10 s, and no peer exceeded a limit.
The run was stopped by a time limit before its report, so it has no latency and no verdict. A connection holds about 9 KB of a gateway's heap, of which 6 are in `crypto/tls`.

## Memory

The `peak` mix was cleared offline for 29 minutes at 250,000/s, and applied to two ledger states. Balances and undo logs did not grow. A typical node's orders and levels grew from 2.7 to 4.0 MiB.
The hot trader's open orders rise steadily, from 20,000 after one minute to 108,000, so its three nodes must grow. Their tables were a fifth full, and took 37 MiB at the end.
Merging earlier took them from 14.0 to 8.1 MiB after five minutes. RSS over 30 minutes was not measured.

## Second pass

Zen 5, without the build's profile, beside other builds at low priority. Each run has 9 s at full load and no violation. A function's cost is from 5 s of `perf`, in cores of all processes of its role.
Unchanged functions differ by up to 10% between runs, which exceeds the total gain, so each change is judged by its own functions.

Generators and gateways were thought to have regressed from 5.4 and 2.5 cores at 1,000,000/s. Those figures of 0.3.0 did not reproduce:

| One run each, with escrow | Generators | Gateways | Matchers | Ledger | Checker | p99, ms |
|---|---|---|---|---|---|---|
| 7b85657 | 7.1 | 3.0 | 11.1 | 2.2 | 2.0 | 343 |
| e1db9bf | 7.0 | 3.1 | 11.3 | 2.8 | 2.8 | 322 |

Most of the ledger's increase comes from the SDK's confirmation of expiries, which the workload's bad signatures cause. The checker's was not traced.

| Change | Gain by itself | Kept |
|---|---|---|
| The outcome cache starts at 32 queries in an interval instead of 8, which a normal load reached by chance | At 1,000,000/s, the gateways' cache 0.16 to 0, and the ledger's scans and writes to sockets 0.39 to 0.23 | Yes |
| Inversion by constant-time division steps | A lone signature 8.2 to 6.1 us. At the peak, encoding points 0.17 to 0.11 | No |
| A sorted list of a session's traders | The lookup 0.04 to 0.01 | Yes |
| Senders prefetch 16 simulated traders | The senders 0.62 and 0.67 to 0.54 | Yes |
| The callbacks of one millisecond share a goroutine, and so wait up to 1 ms | Callbacks and stack growth 0.39 to 0.27, half of it contention for the recorder. 0.3.0 shared one per 32 sockets, [without gain](sdk-queue.md) | No |
| The SDK holds for 75 to 100% of the slack, and in a batch's second half until 20 ms before the deadline | Flushes, writes and the gateways' reads 1.63 to 1.38. At 1,000,000/s, with the rows above and below: 1.9% missed a cut instead of 0.7%, and p99 was 375 ms instead of 354 | No |
| Chunks at least 6 ms apart instead of 3, and large ones at most 67 instead of 33 | The matchers' handling of chunks and frames 0.71 and 0.80, against 0.75 and 0.69 | No |

The only run with 40,000 connections after these changes took 10.0 cores for the nodes instead of 8.6. Unchanged code, such as clearing and the ledger, was 16 to 39% slower in it, so it shows nothing.

At the peak the matchers' 4.0 cores are: clearing 1.33, envelope signatures 0.62, TLS, sockets and the event loop 0.63, the scheduler 0.37, decoding chunks and computing shares 0.27, checkpoints 0.21 and verdicts 0.20.
With 40,000 connections, 1.5 of the gateways' 3.2 cores are in the kernel, and 0.96 of those in one write per client and batch. The checker runs after the load, so `--profiles` misses its work.

Two of these changes are not in the release. The shared callbacks were not merged. The inversion by division steps (681aa02) was reverted: it was unreviewed cryptographic code, and no end-to-end gain was measured.
