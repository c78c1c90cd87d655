# Client sockets: the cost of a message, and reconnect storms

## Problem

`peak` with 40,000 connections failed 34% to 88% of its operations, and some runs had a delay of 5 s that nobody could explain. Each
connection had two goroutines at each end. Profiles put 65% of a gateway and 40% of a generator into reading and writing them.
A trader with one order in a batch causes four messages: the envelope, its acknowledgment, the reveal and the settlement.

"Zen 3" and "Zen 5" are the machines of [benchmarks-0.2.0.md](benchmarks-0.2.0.md). Zen 5 ran other jobs throughout, so its latencies rank nothing.
Cluster runs used `--time-scale 0.25` unless stated otherwise.

## The floor

A C program sent 300 bytes over loopback TCP, on Zen 5. CPU microseconds per message:

| Case | Write | `epoll_wait` | Read | Total |
|---|---|---|---|---|
| 50 connections, one thread | 5.5 | 0.2 | 0.6 | 6 |
| 9,000 connections in random order, one thread | 15.3 | 1.0 | 3.0 | 19 |
| The same, with each message waking a second thread | 23 to 40 | in the read | 12 to 23 | 35 to 63 |

So cache misses triple the kernel's cost, and a wake-up doubles or triples that. Only the wake-up can be avoided.
`go test ./internal/wspool -run '^$' -bench Echo -cpu 1` gives 12 us with 50 connections and 27 us with 9,000, with TLS and framing at both ends.

## Design

`internal/wspool` serves the gateway and the Go SDK. Its package comment describes it.

- **Framing is by gobwas/ws.** coder/websocket needs a blocked goroutine per connection; it remains as the independent peer in tests.
  gnet and nbio were not tried: one port has to serve `net/http` and WebSockets through `crypto/tls`.
- **`crypto/tls` works without blocking.** It keeps a partial record when a read fails with a temporary error. It cannot resume a write, so the
  layer below always accepts the bytes.
- **A busy poller sleeps 1 ms between polls**, and no arrival wakes it. That needs a second epoll instance between the first and the runtime's.
  A pool with fewer than 64 sockets, or fewer than two events per millisecond, never sleeps.
- **`Send` only queues.** A write by the caller would put 15 us per client on the gateway's event loop, or under the SDK's lock.

## What each change gained

| Change | Measurement | Before | After |
|---|---|---|---|
| The pool | Zen 5, 40,000 connections, one run: settled per second; cores of gateways + generators | 29,000; 6.7 + 9.3 | 78,000; 5.0 + 7.6 |
| Shared goroutines for the SDK's timers and callbacks | The same, generator cores in `newstack` and `schedule` | 0.91 | 0.35, at 175,000/s |
| Both | Zen 5, `peak`, one run: cores of gateways + generators | 3.9 + 5.4 | 2.1 + 3.9 |
| Credentials of waiting sessions verified together | Zen 5, one run: time until 8,000 clients of a killed gateway have streams again | 4.4 s | 1.9 s |
| 7 threads per local gateway instead of 4, and 8 per generator instead of 6 | Zen 3, 40,000 connections, alternating runs, p99 ms | 508, 442, 472 | 430, 430, 433 |
| The same | Zen 3, 500,000/s, `--time-scale 0.15`, p99 ms | 467, 462, 463 | 453, 470, 452 |

The third row also contains changes to the event loop and the publisher. In the fifth, the host happened to delay the runs with fewer threads more.
Two changes were not measured by themselves: the delayed probe of a client
that has just become busy (about 10,000 messages a second, by arithmetic), and the failover rule below.

## The 5 s delay was a reconnect storm

The kernel counted no backlog drop and no retransmission timeout in such a run, but 21,000 new connections. Logging the causes in the next run showed the order:

1. A stall made reveals late, and 8,400 clients left their gateways within four seconds, each after two late batches.
2. Meanwhile 10,000 established connections were silent long enough to be abandoned too.
3. A gateway verified one session's credentials per round of its event loop, 2,200 a second. Clients gave up after 4.5 s and started again.

Now a client with few late operations leaves only after three late batches that span 3 s, and credentials are verified in groups. The price is that a light
client stays longer on a gateway that is really slow, and may use its three free withholding incidents there.
With 400 connections at 6,000 operations/s and one of three gateways slow for 6 s of an 8 s phase, 7.0% of the operations failed, against 3.2% under the old rule
and 4.3% with a span of 7 batches (one run each; no honest trader paid a fee). The longer span was kept, because the storm above failed 96%.

## Failures and wrong guesses

- **BBR** is the default here, and I suspected its pacing. On loopback, Reno cost the same: 15.3 us per write.
- **`sendto` in place of `write`** skips the file layer, which a profile put at 0.3 cores. Three alternating runs of the C program showed 0.3 us
  less per read and no difference per write.
- **Bounding the TLS handshakes that compute at once** to half of the threads (commit 50242b7) was meant for step 2. When one of two gateways with 8,000
  connections each was killed at 60,000 operations/s, 48%, 34% and 40% of the phase's operations failed with it, and 20%, 26% and 35% without. It was removed.
- `tls.Conn.Close` sets a write deadline in the past, which cut off the last write of the portable socket. The test that closes behind queued messages found it.
- The server's tests advanced virtual time once per posted event. With batched posts, a throttled session could wait for time that never came.

## What remains

System calls are about 65% of the gateway's socket workers. Decoding a frame still allocates, and is 4% of a gateway with 40,000 connections.
A collection there marks about 120 MB and takes 100 to 290 ms beside the workers on the busy machine, which is no shorter than before.
A mass failover is bound by handshakes and by the admission ceiling, as the figures above show.
