# The node runtime: transport, event loop and fault injection

## Problem

The cores are single-threaded and free of I/O. The process around them must give about 45 nodes mutual TLS links, keep a vote from
waiting behind a snapshot of hundreds of megabytes, notice a silent peer, and bound the memory that a faulty peer can cause.

## Transport

| Option | Outcome |
|---|---|
| gRPC or Connect streams | Not built. Measurements from before the implementation put a 64 KiB frame at 516 and 932 µs, against 144 µs for framed TLS |
| One connection with fragments and a priority queue | Not built. Megabytes that are already in the kernel's buffers, or one lost packet, would still delay a vote |
| Two connections per peer, chosen by message size | Chosen. Cores already tolerate reordering, so they need no priority argument |

The threshold is 256 KiB, so that nearly all normal traffic stays in order on one connection. Only the control connection has
heartbeats. The bulk connection is closed with it, because after a partition it would otherwise sit in TCP's retransmission backoff
while the control connection is already back.

`crypto/tls` makes one system call per 16 KiB record, so there is a buffer below it as well as above it. `BenchmarkSend64KiB`, which
waits for each message, took 230 µs on a loaded machine. The buffers' gain was not measured by itself. At 750,000 operations/s all
system calls together were under 6% of a matcher's profile, so the transport was not tuned further.

## Event loop

One queue holds messages, timers and completions. With separate channels and `select`, a view timeout could overtake the votes that
were already waiting. The worker pool has one thread fewer than `GOMAXPROCS`, because Go preempts a busy goroutine only after 10 ms.
On separate machines the p99 of `event_loop_wait` on the matchers stayed under 1 ms at 1,500,000 operations/s.

## Wake-ups

An idle cluster used 1.6 cores, and at 50,000 operations/s the matchers used 63% of what they used at 250,000. A profile of all
processes showed why. A message went from a reader to the event loop to a writer, each hop woke a thread, and each system call woke the
runtime's monitor thread. On a busy host, waking a halted virtual CPU also took about 0.5 ms, so ordering an empty cut took 15 ms.

Three changes went in together, and were not measured apart: an idle loop runs on the goroutine that has an event, a small message is
written at the end of its event, and socket calls bypass the scheduler. `idle` on a contended Zen 5 host, one run each:

| | Matcher cores | Ledger cores | In the monitor threads | Ordering a close, p50 |
|---|---|---|---|---|
| Before | 1.86 | 1.04 | 0.53 | 15 ms |
| After | 1.33 | 0.83 | 0.28 | 10 ms |

TLS cannot continue a partial write, so a direct write encrypts into a buffer and leaves what the socket refuses to the connection's goroutine.

Aligning the heartbeat timers of a process's connections took the idle cluster from 0.98 cores to 0.88 and 0.80.

Admission and clearing used every thread of a matcher, and votes then waited for Go's preemption. With 14 threads for 5 workers, instead of
6 for 6, p99 at 500,000/s on Zen 3 went from 492, 475, 470 to 469, 470, 459 ms. The host was quieter in each second run, and with one
signature each there was no difference (554, 542, 504 and 536, 573, 461), so the gain is small at best. The product keeps 6 workers.

Batching the signature checks that matchers exchange would save an estimated 0.1 cores. It was not built.

## Partitions

The first plan dropped messages in a wrapper of `Environment`. That would never exercise the heartbeat timeout or a reconnection,
and would leave a gateway's clients connected. The partition is therefore a wrapper of `net.Conn` that blocks reads, writes and
closes, as a real one does. The 150 ms delay did stay at the message level.

## Data directories

A marker file that names the owner can itself be corrupted, and then an operator has to repair it, whereas every other corrupt file
is repaired from peers. The layout version, node and network are in the name of a subdirectory instead.

## Tried without gain

Single runs on separate machines, 10 s at each rate.

| Change | p99 at 250,000/s | p99 at 750,000/s | Matcher RSS |
|---|---|---|---|
| None | 516 ms | 892 ms | 1.6 GiB |
| CUBIC on every socket, instead of the system's BBR | 514 ms | 705 ms | 1.5 GiB |
| CUBIC and `GOGC=400` | 538 ms | 898 ms | 2.9 GiB |

The guess was that BBR's pacing delays the burst of a large slice. It does not: the p99 of `ledger_assemble` was 19 and 48 ms with BBR,
and 20 and 45 ms with CUBIC. The difference at 750,000/s came with a slower `clear` stage, which uses no network, so the option was
dropped. That fewer collections made things worse was the clue to the real cause, page faults; see
[separate-machines.md](separate-machines.md).
