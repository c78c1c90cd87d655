# A gateway's writes with 50 ms batches

## Problem

At 250,000 operations/s with `low-latency`, the three gateways used 3.5 of the nodes' 17 cores. Each has 667 connections, of which about 560 send an envelope in every batch.
Each of those got two writes per batch: its acknowledgment and, 20 ms later, its settlement.

## Roofline

Per gateway and second there are 27,000 envelopes in about as many frames, and 12,500 settlements. The costs per call are from the profile below, on loopback, where a write also runs the receiver's TCP.

| Part | Before, of 1.18 cores | With one write, of 1.07 | Floor |
|---|---|---|---|
| Writes to clients, with TLS: 11 µs in the kernel | 30% | 16% | 0.15 cores: one per connection and batch |
| Reads, with TLS and decoding: 4 µs in the kernel | 20% | 23% | 0.08: one per connection and batch, if clients bundle |
| Session loops | 5% | 6% | 0.02 |
| Building and queueing frames | 5% | 6% | 0.03 |
| Chunks to seven matchers, and messages from nodes | 9% | 13% | 0.05: three chunks per batch, and six ledger processes |
| The scheduler | 8% | 10% | 0.03 |

The rest is encoding settlements, verifying the cut, and collection. The floor is about 0.45 cores per gateway. Half of all time is in the kernel, and 15% in waking and switching threads. No function of the gateway exceeds 1%, apart from prefetches.

## One write per connection and batch

An escrowed envelope needs no action from its trader, so its admission can wait for the connection's next frame. Before, only cuts of 768 or more connections did that, and only for one or two operations, because a waiting acknowledgment had no `NextCut`.

- `NextCut` and `Credit` are now computed when the frame is sent, so every admission of up to 64 envelopes can wait.
- The acknowledgment and the settlement are one message in the socket's queue. As two, a worker could write between them.
- The wait ends after one interval. That timer starts after the last acknowledgment is queued, and ends only the waits of its own cut. Before, it could run first, or send the next cut's too.
- Other verdicts, trader reveals, a limited gateway and a cut that has already settled never wait. Neither does a gateway with fewer than 1,280 acknowledgments a second, which would save under 2% of a core.
- P1 holds: an order is accepted when its acknowledgment is returned, and a gateway that fails meanwhile only makes the client resend. Clients of 0.5.0 already allow for the wait.
- `immediate_acknowledgments` opts out. The CLI sets it, because it prints the acknowledgment. The bridges do not use acknowledgments.

`peak` with `low-latency` for 15 s, alternately, on a quiet 32-core machine, without the build's profile. No run failed an operation.

| Commit | Gateway cores | Generator cores | Acknowledged, p50 ms | Settled, p50; p99; p99.9 ms | Held past a cut |
|---|---|---|---|---|---|
| b70e4e00 | 3.54, 3.60, 3.45 | 6.51, 6.44, 6.33 | 49, 48, 47 | 68, 66, 66; 105, 100, 98; 121, 114, 108 | 0.35, 0.12, 0.09% |
| One write | 3.21, 3.30, 3.10 | 6.14, 6.27, 6.06 | 65, 67, 64 | 65, 67, 64; 100, 104, 98; 124, 129, 130 | 0.24, 0.21, 0.24% |

It saves 0.33 gateway cores, where the estimate was 0.6, and 0.27 in the generators. **It costs** 18 ms until the acknowledgment, and the p99.9 was about 15 ms worse.
More operations missed their cut, probably because the generators now verify acknowledgments shortly before it. That was not traced.

## Decoding

Nearly every frame is one `Submit` with only envelopes. Reading its three headers directly takes `BenchmarkDecodeFrame` from 1.9 to 2.3 µs to 1.1 to 1.2, in four alternating runs on a loaded host, and from seven allocations to three.
Decoding was 7% of a gateway, so that is about 3% of it, which no whole run can resolve.

## Market data

All anonymous clients were one owner with 8 ms of nominal time per batch, and each frame cost 10 µs of it. So about 600 subscribers per gateway got live frames, and the others replayed from the ledger.
That limit protected the traders' writes, which shared one queue with the subscribers'.

- **Priority replaces the limit.** Anonymous connections, and a trader's beyond its first 32, wait in separate lists of the pacer and the run queue, which get what is left and at least an eighth.
- **Anonymous streams have their own limit** of a quarter of the interval, which bounds encoding, bytes and writes. They no longer count against the traders' market data.
- **They may exceed the write rate** threefold while the host has dropped no packet for ten minutes. At the plain rate, 4,000 frames take 48 ms on seven threads. The traders' rate is unchanged, because [a higher one lost packets](many-connections.md) on separate machines.
- `BenchmarkMarketBatch`, four runs each on a loaded host: 35 to 44 ms. Encoding the certificate once gave 28 to 31, and sorting integers instead of deliveries 24 to 29.

`peak` with 20,000 subscribers on five gateways at c8fc35d9, where that limit was 70%, on an otherwise idle 32-core machine, in the last 10 s of each run. Market data counts from the batch's time. No checked batch had a violation.

| Interval | Market data p50, p99, ms | Orders' p99, ms | Failed | Gateway cores | Generator cores |
|---|---|---|---|---|---|
| 200 ms | 121, 187 | 348 | 0 | 4.6 | 13.2 |
| 200 ms, on a busy host | 244, 474 | 632 | 0 | 4.7 | 14.2 |
| 50 ms | 16,613, 38,797 | 17,695 | **97%** | 10.8 | 12.5 |

**The targets are missed.** Updates should arrive within 50 ms of the settlement, which is about 55 ms after the batch's time, and the orders' p99 of about 265 ms should rise by at most 10%.

- A frame costs a gateway about 30 µs, twice the guess, and a generator about 90. So 400,000 frames a second, at 50 ms, need about 48 cores on one machine. Even the kernel's 11 µs per write and 4 per read are 6 cores.
- The generators serve traders and subscribers from one queue, and took most of the machine. In the collapsed run the matchers used 2 cores, and the median batch was still published 20 ms after its cut. So the generators probably failed first, but that was not traced.
- At 70%, anonymous clients could take three cores of a gateway. The limit is now one core, which still covers 6,000 subscribers per gateway at 200 ms, but only 1,500 at 50 ms. The others replay, and can fall behind without bound. **The table was not measured again with it.**
- What remains is to run the subscribers in processes of their own, and to send the streams beyond the limit every second or third batch's frames together, from memory.

## Three attempts at cheaper reads

At c8fc35d9, with [five chunks per batch](chunk-schedule.md) and six ledger processes, the gateways use 2.2 to 2.5 cores. Commit 510fa1f8 has three variants, which took turns of 4 s within two runs. A third run was starved by the host and timed out. None is kept.

| Variant | Gateway cores on a busier host | On a quiet one |
|---|---|---|
| None | 2.41, 2.47 | 2.20, 2.19 |
| The poller runs the first 32 turns itself | 2.49, 2.43 | 2.22, 2.18 |
| 256 events per poll instead of 64, and a worker per 96 instead of 32 | 2.41, 2.37 | 2.20, 2.16 |
| `TCP_QUICKACK` off at each write, so that TCP's acknowledgments accompany the next settlement. The count of segments did not fall | 2.46, 2.55 | 2.25, 2.33 |

The gateways thus stay at 1.6 times their floor. The time from a settlement until its last frame is queued is 3 ms, and 8 ms at p99.

## Not built

| Idea | Why not |
|---|---|
| Ledger messages bypass the main loop | About 2% by estimate, and the main loop applies the membership |
| Fewer empty batches for idle streams | One in ten is promised, and clients of 0.5.0 expect it. With 50 ms batches, 24,000 idle streams thus take the whole write rate of four cores. It needs an option in `Subscribe`, and longer idle timeouts in the SDKs |
| Frames as lists of shared parts | Saves a copy and an allocation per subscriber, 7% of a gateway with only subscribers, and needs the socket's queue to keep groups of parts together |
