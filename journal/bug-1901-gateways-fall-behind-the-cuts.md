# Bug 1901: overloaded gateways fell behind the cuts

## Problem

`million_traders` on one machine of 32 vCPUs seemed to stall near batch 570, also at half its rate. Only the generators' logs remained of those runs.
The similar batch numbers suggested a snapshot, a lack of memory or the disk. **All three guesses were wrong.**

## How I knew

Two runs sampled the machine and the nodes every 5 s:

- The matchers cut 24 to 26 batches in every sample. It was the clients that saw none.
- At least 37 GiB stayed free, with no memory pressure or compaction stall, and tasks waited for the disk at most 4% of the time.
- The machine cleared at most 93,000 of the 250,000 operations/s, and after 25 to 35 s of overload **none**. The generators then used 17 cores, and a gateway's event loop waited 478 to 670 ms per round.

The batch numbers were alike only because the load started at about the same batch. On four CPUs, 120,000 traders on 12,000 connections collapsed at 110,000/s, but not at 50,000/s on 10,000.
A profile, and counters of each dial's caller and each link's error, showed the loop there:

1. A share does not limit light traders (bug 1840), so each has an envelope in a gateway's queue.
2. Each Grant visits every queued trader. One was due every 100 ms however long the last had taken, so every round of the loop had one.
3. A gateway verified one cut notice per round. With rounds longer than the batch interval, it fell further behind with each cut. Its window stayed full, and its queue dropped nothing, because expiry counts from its latest cut.
4. At 20 batches behind, it closed all sessions with "cut N is out of date at watermark M". Their handshakes took the remaining CPU time.

Beyond 14,116 sockets to one address, Linux's `connect` also takes 400 µs instead of 20, because it first searches all even ports. That was 13% of the generators' time in one collapse.

## Fix

- One task verifies the first waiting notice of every batch. It stops at an invalid one, so a faulty matcher delays a valid notice no more than before.
- A Grant is followed by a pause of three times its duration, up to 1 s. One that takes at most 25 ms keeps its period.

`TestGatewayWithSlowRoundsFollowsTheCuts` and `TestSlowGrantPostponesTheNextOne` fail without them. They were not measured apart. On four CPUs, with the first and the client changes below, rounds still took 372 to 911 ms.

Thousands of operations cleared per second, as the range of 5 s samples. Each row is one run:

| Machine and load | Code | From 15 s into the overload | From 10 s after the load fell to a fifth |
|---|---|---|---|
| 32 vCPUs, 250,000/s | Before, two runs on hosts that took up to a fifth of the time | 0 to 1; 0 to 26 | The load did not fall |
| | The fix | 47 to 56 | 49 to 53, which is all |
| | The fix and both client changes, on a slower host | 33 to 45 | 46 to 51 |
| Four CPUs, 110,000/s | Before | 0 to 5 | 0 to 6 |
| | The fix | 0 to 5 | 0 |
| | The fix, and timers wait | 0 to 4 | 5 to 9 |
| | The fix, and dials are limited | 1 to 9 | 0 to 6 |
| | The fix and both client changes | 2 to 3 | 10 to 17, of 22 |

## What remains

**The fix ends the collapse at full size, but not on four CPUs,** where a gateway has about 0.4 cores for 8,000 sockets. There the generators collapse too: their timers and dials have thousands of goroutines and their sockets three,
so input waits for seconds, and the clients take that for the gateways' silence. Commit 72bd38d5 has two changes against that, for a process with thousands of clients:
during a backlog, timers wait for the queued sockets, and dials are limited to 50 a second. Without the fix, the first alone did not prevent the collapse.
They helped on four CPUs and not at full size, in one run each, so they were not kept.

The overloaded machine still clears only half of its peak, and stayed saturated for the 35 s after the load fell. Refusing light traders in their clients (bug 1840) would remove the first step.
