# Scheduling a matcher's parallel loops: no spinning, and no pool

## Problem

On separate machines at 1,633,000 operations/s, clearing used about 95 ms of CPU time per batch and took 36 ms on eight vCPUs.
An execution trace of one matcher showed why. A new helper goroutine started 0.2 ms after its creation at the median and 2.6 ms at p90, and in most batches some worker stalled for 3 to 5 ms while it held a task.
More than eight goroutines ran in 39% of the time, because clearing, admission, decryption and each verification started their own helpers. Spinning between phases was 9 to 10% of the matchers' CPU time.

## Method

`BenchmarkMatcher -paced` receives each batch's chunks evenly during its interval, finalizes it 10 ms after the last, and reports the time from there to the result.
It ran with `-preset low-latency -rate 2000000` on eight CPUs, beside two or three processes with a duty cycle of 50% that stand in for the network.

## Variants on a quiet host

Four variants ran at a time on a 32-vCPU Zen 3, in random groups, six times each. Commit edf097d4 has them and the script. Each cell is the median, and the worst run in parentheses.

| Variant | Clear, ms | Result p99, ms | CPU, ns per operation | Kept |
|---|---|---|---|---|
| Helpers of each loop, which spin | 21.8 (23.9) | 39 (47) | 1,914 (2,090) | Before |
| One pool of as many workers as CPUs, without spinning | 22.0 (22.4) | 43 (49) | 1,780 (1,815) | At first; see below |
| The pool, spinning for 0.3 ms | 20.9 (21.4) | 40 (41) | 1,915 (1,971) | No |
| The pool, whose workers sleep in a futex and wake without Go's scheduler | 22.6 (23.6) | 40 (48) | 1,935 (1,997) | No |
| The same, and the waker pins each to a CPU that no worker uses | 22.2 (23.2) | 43 (47) | 1,900 (1,969) | No |
| And a caller moves to such a CPU | 20.4 (21.5) | 37 (38) | 1,854 (1,915) | No |
| And clearing has the highest priority instead of the lowest | 20.6 (21.3) | 40 (46) | 1,858 (1,919) | No |
| Or the slices and the commit are one phase | 21.0 (23.4) | 39 (48) | 1,908 (2,035) | No |

Go wakes one thread after another, and the guest kernel packs threads on few vCPUs, so I expected directed wake-ups to remove most of the delay. They gained 1.5 ms, for 4% more CPU time and code for Linux only.
Priorities change nothing at this load, so the pool that was merged (33c59aa7) had none: a caller always ran its own loop, and free workers joined the oldest.

## On hosts with steal time

Three separate machines of eight vCPUs ran each variant three times. Each cell has the mean time of clearing in ms, and in parentheses the steal time of the run in hundredths of a second. A run has about 80 s of vCPU time.

| Variant | Machine 0 | Machine 1 | Machine 2 |
|---|---|---|---|
| Helpers that spin | 24.1 (37), 28.4 (83), 27.9 (118) | 18.4 (14), 20.8 (50), 21.8 (316) | 32.5 (162), 46.4 (492), 34.5 (712) |
| The pool | 23.2 (43), 24.3 (127), 32.2 (840) | 16.6 (4), 19.2 (56), 18.4 (82) | 26.7 (80), 29.3 (277), 45.1 (462) |
| The pool with directed wake-ups | 24.6 (65), 24.5 (145), 34.1 (761) | 19.0 (70), 19.1 (82), 22.7 (308) | 24.7 (195), 40.4 (690), 72.8 (2,580) |

**The host decides more than any scheduler does.** The same program clears in 17 to 45 ms, and the time follows the steal time. In the run on separate machines, the one matcher without steal time cleared in 21 ms, and the others in 33 to 46.
At equal steal time the pool is 1 to 4 ms faster than spinning helpers. It used less CPU time in all nine pairs, by 4 to 13%.

## The gain was not the pool's

No variant so far had plain helpers that do not spin. Commit fb884c1f ran them at 2,700,000/s on the quiet host, six times each, and also timed how long a datagram waits for its reader.
Since Linux 6.12 a thread may ask for a shorter time slice, which should let a socket's reader preempt a worker sooner.

| Variant | Clear, ms | CPU, ns per operation | Reader's delay at p90; p99, ms |
|---|---|---|---|
| Plain helpers | 26.6 (28.0) | 1,672 (1,751) | 1.19; 3.8 |
| The pool | 26.4 (27.6) | 1,678 (1,734) | 1.25; 3.9 |
| Plain helpers, time slices of 0.3 ms | 28.1 (28.6) | 1,730 (1,756) | 0.90; 3.0 |
| The pool, time slices of 0.3 ms | 27.7 (28.9) | 1,722 (1,775) | 0.68; 2.8 |

With short slices in every node, `peak` on one machine had a p99 of 94, 96 and 94 ms with 50 ms batches, against 98, 94 and 96. They were not kept, and were not tried on a whole network of separate machines.

On four CPUs of a busy Zen 5 at 2,400,000/s, five alternating runs gave the pool no gain either. The last two rows include the changes of [clearing-phases.md](clearing-phases.md) and of [the third pass](matcher-cost.md#third-pass).

| Variant | Clear, ms | CPU, ns per operation | Result p50, ms |
|---|---|---|---|
| Before all changes | 24.4 (27.5) | 1,042 (1,142) | 30.5 (33.3) |
| The pool | 24.0 (24.2) | 988 (1,014) | 29.7 (30.9) |
| Plain helpers | 22.8 (25.8) | 977 (1,019) | 28.6 (31.5) |

## Decision

Spinning is gone, and so is the pool, which has no gain of its own. The two were never compared under steal time. The runs on separate machines at 74fe5829 had the pool.
