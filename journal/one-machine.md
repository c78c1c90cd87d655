# Fitting 46 processes on one machine

Once signatures were cheap, no function stood out. A profile of all processes at 250,000 operations/s had 30% in the kernel: 8% in page faults,
7% in writes and 3.5% under the Go runtime's monitor thread. "Zen 3" and "Zen 5" are the machines of [benchmarks-0.2.0.md](benchmarks-0.2.0.md).

| Change | Measurement | Before | After | Kept |
|---|---|---|---|---|
| Reserve each heap before the load | Zen 3, 350,000/s, p99 ms | 938 (40% failed), 501, 502 | 537, 493, 508 | Yes |
| Timer slack of 250 us instead of 50 | The same runs, with the reserved heap | 537, 493, 508 | 495, 496, 488 | Until 0.3.0 ([node-sizing.md](node-sizing.md)) |
| That slack, 6 threads instead of 8, and 3 gateways and generators instead of 5 | Zen 3, `quote_heavy`, cores | 21.4, 20.3, 20.7 | 17.9, 18.0, 17.5 | Yes |
| The slack and the threads | Zen 3, `peak`, p99 ms | 487, 459, 456 | 457, 452, 455 | Yes |
| Sign large flushes outside the connection's lock | Busy Zen 5, one signature each, p99 ms, one run | 3,043 | 733 | Yes |
| Close early after a wrong reveal | Zen 5, `quote_heavy`, acknowledgment to publication, p50 ms | 254 (busy machine) | 72 | Yes |
| Run the checker at niceness 10 | Zen 3, 500,000/s, p99 ms; the ranges overlap | 464, 462, 480 | 467, 456, 459 | Yes |
| Profile-guided build | Zen 5, 500,000/s, cores, one run | 24.3 | 23.9 | No |
| 8 gateways and generators instead of 4 | Zen 5, 40,000 connections, failed | 5%, 7% | 30%, 72% | No |

- The reserved heap gains nothing in a steady state. The one collapse was the first run on a new VM, whose memory the host had not mapped yet, and the
  reserved version never ran first. So this comparison does not prove the gain; [separate-machines.md](separate-machines.md) has better evidence.
- The monitor thread caused 40% to 50% of the nodes' context switches at 9,000 operations/s. The runs with more slack always came second in their pair.
- The profile-guided gain is within the noise, and its build took 2.4 CPU minutes, which a first `go run` would pay.
- `quote_heavy` has no withholding, yet no batch closed early: its 0.03% of wrong reveals put about three in every batch. The generator was left as it was, and the
  matchers changed.
- `GOGC=300` for the generators and the checker was replaced by the reserved heap. Neither it, nor limiting the checker's threads, nor reading a frame with one
  allocation was measured by itself.
- I first read five bad runs on Zen 5 as a regression. The previous binary then did as badly, minutes after it had reached 504 to 543 ms at 500,000/s. Single
  runs on that machine cannot rank two versions, which also weakens the last row of the table.

## Page faults despite the reserved heap

The matchers still spent 0.69 cores on page faults six seconds into `peak`. The reserve touched nine tenths of the heap goal, because a
larger block starts a collection, after which the runtime releases pages. It now frees the addresses first and asks the kernel to populate
110% of the goal, so the runtime never counts them as its own. At 500,000/s faults then took 0.02 cores (one profile each).

## The three loads that needed 24 vCPUs

Each miss had its own cause. Zen 3, settlement p99 in ms; each step also includes the commits before it.

| Step | `peak` | 500,000/s | One signature each | 40,000 connections |
|---|---|---|---|---|
| Release 0.1.0 | 478, 465, 458 | | 28% to 42% failed | |
| Clear during the reveal window, admit during the vote, fewer wake-ups | 429, 433, 419 | | 28% to 33% failed | |
| [AVX2 signatures](signatures.md), [a few workers for all client sockets](client-sockets.md), excerpts for gateways | | 492, 475, 470 | 554 (2% failed), 542, 504 | 508, 442, 472 |
| Paired SHA-256, later copying in admission, more threads, spread flushes | | 470, 451, 450 | 508 (0.8% failed), 441, 453 | 436, 435, 425 |

Zen 5's host took 7 of its 32 vCPUs on some days, and runs beside builds at the lowest priority failed 30% to 50%. It served only for profiles.
