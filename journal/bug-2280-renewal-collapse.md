# A new epoch stopped all trading

## Problem

[A new epoch](scale-results.md) with 50,000 traders, 2,500 clients in one process and 12,500 operations/s failed up to 52% of the operations with all processes on four cores.
On three cores nothing was cleared from about 10 s after the request until the end of the run, although batches kept settling and the previous epoch was still admitted.

## Causes

1. **No limit per process.** A client kept at most 64 prefetches pending, so 2,500 clients had no effective limit. The goroutines that read the sockets also decrypt the responses, at 300 to 400 µs per trader.
   Once responses arrived faster than that, every frame of the process waited for seconds. Cuts became stale, so nothing was sealed, and the clients took their own delay for silent gateways.
   The profile then showed 31% TLS handshakes, 25% retries of the flush, and 7% reading. That state sustained itself.
2. **The relay's window opened under overload.** A request left it after 1 s even if the matchers were still working towards it, and its repetition was forwarded again. A start of 50,000 traders cost each matcher 72,000 to 84,000 responses.

## Fix

- `prefetchWindow` allows 256 pending prefetches per process. A trader whose order waits needs no slot. A slot times out, so a closed client blocks nobody.
  The TypeScript SDK has one trader per client, and no prefetch of idle traders to limit.
- The relay's timeout does not expire while the matchers grant requests of the same or an earlier message. A lost request still times out after 1 s, once a later one is granted.

## Options

Three cores of a busy machine, `million_traders_faults` divided by 20, with four gateways. One run each, unless there are more numbers. Runs without a share were interrupted.

| Option | Responses per matcher at the start | Failed operations |
|---|---|---|
| Before | 72,000 | 79%, and no recovery |
| The relay's fix, and a trader renews at once after 8 envelopes in the previous epoch | 54,000 | Clearing stopped as before |
| Also no flush timer while only a reply is missing | 79,000 | The same, with 39% of the clients' time in handshakes |
| Also timers that wait as long as the sockets' queue | 52,000 | 57%. No handshakes, but 58% decryption, and recovery only after the last renewal |
| The relay's fix and `prefetchWindow` (chosen) | 50,001 twice | 6.4% and 12% |

In the first chosen run, clearing kept the full rate until the previous epoch lapsed, with a quarter of the traders not renewed. Neither run had recovered when it ended, 15 s later. The workload kills a gateway at the same time. The other three changes showed no sufficient gain, and were not kept.
The window was not measured without the relay's fix.
On four cores, one run each failed nothing. The p99 was 872 ms before and 683 ms after, and the start took 30 and about 43 s.

My first guess was that the relay alone caused the collapse. The matchers' counters refuted it: during the collapse they repeated almost nothing.

## Not done

- The window limits a process to 256 traders per round trip. `million_traders` was not run with it.
- Another long lack of CPU time can still start the loop of timeouts and handshakes. Delaying the timers ended that loop, but affects every client, and had one run.

## Tests

`TestFullPrefetchWindowDelaysOnlyIdleTraders`, `TestSlowMatchersReceiveEachRequestOnce` and `TestLostRequestTimesOutWhileLaterOnesAreGranted`.

Commit 93c11cca has the rejected variants.
