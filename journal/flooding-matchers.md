# Matchers that flood their peers

The lying behaviours rewrote messages but added few, and the simulator charges no time for handling one, so nothing
tested volume. A review noted that each peer could keep 256 messages in a node's one event queue, each costing a
signature check or more. The `flood` behaviour confirmed that two such matchers make timely reveals miss their window.

Each matcher now has 4 messages in the queue and a tenth of the event loop's time, with a burst of 100 ms. Bytes from and
to it are charged at 1 ns each, which also bounds small requests for large responses. A matcher over its share is not
read. Disconnecting on an invalid message would not suffice, because the large reports and the requests are valid.

`kiwara bench --workload workloads/faults/two_matchers_flooding.json`, the flooded phase at 50,000 operations/s, three
alternating runs on a shared 32-core Zen 5 VM (load average about 75 in the first pair, 23 to 40 in the others):

| | Before (de89c09) | After (a4438de) |
|---|---|---|
| Failed operations | 46%, 5.3%, 1.4% | 0.037%, 0%, 0% |
| Settlement p99, ms | 2,011, 1,270, 984 | 778, 500, 512 |
| Longest gap, ms | 981, 710, 712 | 476, 306, 293 |
| Event loop wait p99, ms | 71, 35, 19 | 1.3, 0.4, 0.4 |

The run with 778 ms had 723 ms before the flood began. The two limits were measured only together.

The charge is wall time, so a process that is paused inside a handler would bill the pause to an honest peer. One charge
is therefore capped at 20 ms. The `peer_throttle` stage stayed empty without faults at 250,000 operations/s on one
machine and at 1,000,000 on separate machines.

The limits also protect gateways and ledger nodes, but `flood` does not target those, nor does it request snapshots or blocks.

## Counts and bytes instead of time

A review of 0.3.0 showed that the time share failed in five ways: a 32 MiB subkey response was charged 20 ms, a share of wall time meant nothing on a
host without idle CPU, stored reports were rescanned every 10 ms, one request could name a chunk 512 times, and any chunk cleared `isUnresponsive`.
`node/limits` replaces it with one table that the transport applies to frame headers.

**A fixed rate cannot serve both loads.** Shares and slices reach megabytes per batch at 4,000,000 operations/s, and a liar could send that much to an idle
network on one core. Refunding the bytes that turned out to be useful fails, because a correct peer's sixth and seventh share vectors are useless. Scaling by what
f + 1 matchers send fails for slices, which one matcher pushes. So the rates are small, and the receiver *expects* more in proportion to each chunk or batch that
it sees. Responses have no rate at all.

| Attempt | Observation | Change |
|---|---|---|
| 128 messages and 1.5 MiB per interval; 4 MiB served | `valid-flood` at 1,000/s raised the five correct matchers from 0.78 to 2.36 cores. Snapshot parts and block responses were a third of the profile | Serving follows the stored chunks and the snapshot's size |
| 768 KiB; 512 KiB served | On one core, p50 6.1 s. The first message of each kind passed on debt, about 350 MB in all at the start of the flood | A message waits for its own bytes. Only slices may go into debt, because the first batch of a surge cannot wait |
| 80 messages and 256 KiB | On one core, p50 2.5 s. The same nodes take 0.77 of that core without a flood | Kept |
| Expectations of responses expired after 5 to 10 s | With 40,000 traders on one core, the start did not finish in 240 s. I suspect late subkey responses, but did not trace it | 30 to 60 s |
| Shares were expected only for stored chunks | Found by reading: a matcher that catches up has no room for new chunks, and would throttle its correct peers | Every valid chunk from a gateway counts |
| One request queue and allowance per peer | A lagging former flooder did not recover in 60 s after the load had ended. By reading, repeated chunk requests kept its snapshot requests waiting beyond their timeout | One queue per kind, which drops requests after 2 s. Stored chunks count until the second next snapshot |
| `valid-flood` signed nullify votes for future views | They conflicted with its own later votes, and the evidence had it skipped as leader, which flattered the result | It repeats its last vote |
| Up to 80 messages per interval to a ledger node | `valid-flood` at the peak raised 32 ledger nodes from 1.8 to 4.3 cores. Each request for a certificate reads a batch from the disk | Half as many messages, and about one answer per interval |
| The promise check ran `flood` and then `valid-flood` on other matchers | The ledger nodes stalled, allocating 1 GiB again and again: offers of large transfers never expired, so four matchers that had lied at different times vouched for that size. The defect was in 0.3.0 | Offers count for 4 s |

These exploratory runs had 400 traders and shared their host; a run without a flood had a p99 of 413 ms once and of 2,740 ms another time.

Suspending a peer that merely stays at its limit would have improved the one-core run. A flooder evades that at 95% of the limit, so it would only tune the benchmark.
A suspended peer counts as disconnected, because the protocol already routes around those without a timeout. The simulator fails a run in which a correct node
suspends another, or sends a message without a row.

One run each on a quiet 32-vCPU AMD EPYC VM, with escrow, at 9d28a3a. None had a violation:

| Run | Fault | p99, ms | Longest gap, ms | Failed | Target |
|---|---|---|---|---|---|
| 250,000/s | `flood` | 273 | 484 | 0 | p99 350, gap 400 |
| 250,000/s | `valid-flood` | 404 | 481 | 0 | The same |
| 1,000/s, correct nodes on one core (`scripts/bench-on-one-core`) | None | 340 | 257 | 0 | |
| The same | `flood` | 360 | 346 | 0 | p99 600 |
| The same | `valid-flood` | 4,891 | 1,262 | 0.65% | The same |

On a busy host, e418a73 gave a p99 of 336 ms and a gap of 394 with `flood` at the peak, and 586 and 563 with `valid-flood`. With their one core shared with other work, the nodes
failed 22 to 89% of 1,000/s, also without a fault, and the checker reported envelopes without an outcome (P1): 1 without a fault and 603 with `flood`. I did not trace those reports.
At a load average above 120, four runs of the promise check's `lying` failed its time limits (gaps of up to 1.8 s, 0.1 to 2.2% failed) and nothing else.

The gaps in the table probably are the timeouts of two adjacent leaders; I did not trace them. Without a fault the nodes already fill the one core, so any valid flood overloads it.
No peer was throttled without a fault at 1,000,000/s, nor while a wiped matcher and ledger node caught up at 250,000/s. 4,000,000/s was not run.

Snapshot offers exceed their rate for snapshots above about 10 GiB.

## Review of every handler

A model that did not write the code read each handler against the table. Each fix but the last has a test that failed first. None was benchmarked.

| Finding | Size | Change |
|---|---|---|
| A reporter that replaced its report before the fetch timeout was never marked unresponsive, and each request let it send the chunk's bytes | 640 requests for 1 MiB in 2 s, so 320 MiB/s of chunks to hash | Unanswered requests count against the budget until their timeout: at most 28 |
| A restarted matcher counted only its unconsumed chunks towards what peers may fetch | After a restart of all peers, 1.25 MiB/s from each for the finalized ones | It counts every stored chunk |
| A cut notice takes at least 2 bytes per envelope, and the sum of a matcher's rows is 256 KiB | Correct matchers were throttled from about 131,000 envelopes per gateway and batch | A gateway expects the verdicts of each chunk that it sends |
| A repeated fragment request was served again, and extended the transfer | A gateway could have a ledger node's event loop copy 1 GiB per interval, given one message above 32 MiB | Each fragment is sent once |
| An order scan searched a query's instruments linearly | 65,536 comparisons for each of 32,768 rows, from a faulty gateway | Binary search |

Two more findings were fixed later, each with a test that failed first, and without a benchmark:

- A ledger node's fair queues trusted a gateway's client IDs, so 1,024 invented clients had all 200 reads of another gateway refused. Time and capacity are now divided by peer first.
  The total stays 1,024 reads, because a query can take 4 MiB. A trader that uses several gateways has a share of each.
- A response to a request of the receiver's previous process was discarded at 64 KiB per interval: the first MiB waited 2.2 s, and each further one costs 3.2 s. Now 32 MiB per peer are discarded at once,
  for 5 to 10 s from the first contact and once per process. The table's flood test lets that expire before it counts large messages. A block response has a rate of its own, and still waits for it.
  This does not explain the [slow orders after a restart of all nodes](sites.md), because no process that received such a request survives that.

Found by reading, and left:

- A faulty gateway lifts a faulty matcher's byte limit by 96 bytes per envelope in each chunk that is not stored yet, and can itself send 128 MiB per interval.
- A gateway or ledger node that lacks a matcher's key replacement suspends up to f correct matchers for certificates that it cannot verify. A new connection delivers only eight live amendments before other messages.
- Requests for old excerpts have no `Service`. A faulty gateway keeps one reader of each ledger node busy, and shares it equally with the other peers.

## What two liars may cost one core

Without a fault, the eleven correct nodes use 0.8 to 0.9 of their one core at 1,000/s, a fifth of it in context switches and Go's monitor thread. So a flood may cost about a tenth.
The shares below are from `perf` on that core, with 400 traders and a busy host. A pair is one liar and one receiver: there are ten with matchers and eight with ledger nodes.

| Allowance per pair and second | Before | Share | After | Share |
|---|---|---|---|---|
| Chunks served, each with an `open` and two reads | 1.25 MiB, and each chunk once | 11.7% | 40 KiB, and each chunk once | 4.1% with 160 KiB |
| Blocks served | 1.25 MiB | 5.5% | 320 KiB | 0.5% |
| Payloads received, mostly page faults | 1.25 MiB, after 32 MiB at once to each ledger node | 12.8% | 40 to 320 KiB per row, after 4 MiB to a subscriber | Under 1% after the first second |
| Reports of 5,000 invented chunks, and the blocks and fetches that follow | 320 KiB | 7% | 40 KiB | Under 1% |
| Master key requests, one signature each | 40 | 1.7% | 30 | 1.1% with 10 |
| Keys of a batch, one disk read each | 160 | 2% | 120 | 0.7% |
| Snapshot parts | 1.25 MiB, and one snapshot per 40 s | Not in the profile | 320 KiB, and the same | The same |
| Messages in all | 400 | | 240 | |

The last column is from the first version of the change. At these rates, the five matchers send the liars at most 8 MB/s and a snapshot of 47 MB each per 40 s, which is another 12 MB/s.
Nothing is written to the disk for a flood, except the liars' reports in blocks.

| Attempt | Observation | Change |
|---|---|---|
| Polling a throttled peer every 10 ms, and scanning for missing chunks every 10 ms | Each woke the process | The poll delay doubles up to 160 ms. A scan follows only a report, a proposal or an awaited chunk |
| Slices of up to 32 MiB from the subscribed matcher | A ledger node bypassed one liar, subscribed to the other, and read 64 MiB | A subscription allows 4 MiB above the expected size, and a fetch 32 MiB. A larger first batch costs one fetch timeout |
| One debt for slices and certificates | Ledger nodes bypassed a former liar long after its flood | Each has its own quota |
| Rates calibrated in the simulator alone: 497 of 500 seeds delayed no correct peer, and the rest had paused processes | Real processes delayed dealings and key requests during a slow start, and shares after a restart | A node expects what its own stall left unread, and one batch from before its start |
| 8 KiB of reports, and 300 bytes per chunk once | With 32 gateways on a starved host, correct matchers delayed each other's repeated reports, and settlement stopped for 43 s | The expectation follows the size of the pool, twice per view timeout |
| One slice above the burst at a time | After a site's outage, each fetched batch waited until the previous one was taken | Any slices within the allowed debt are read at once |
| Bypassing at gateways too | The liar got no chunks, and fetched all of them from the correct matchers | Only matchers and ledger nodes bypass |

**The gap at the peak.** By reading, a flooder's votes are small and pass, so it looks active, while its proposal waits for the bytes that it owes. Two adjacent flooders then cost two timeouts
whenever their penalties end. The receiver knows that it delays that proposal, so it now reports a matcher whose frame has waited 50 ms as disconnected, unless f others are. It still reads that
matcher at the full rate. A liar can stay below the limit and propose late instead; that is `slow-leader`. The rates and the bypass were measured only together.

**Signature checks.** A matcher stops waiting for a peer that missed four of its last eight assigned checks. Before, one check of any chunk per timeout sufficed to be awaited.
A review by a model that did not write the code found that a gateway could send one matcher chunks that no other gets or fetches. In a test that matcher sent a peer 261 checks at once, where the burst is 80
and the rate 8 per interval, so its votes would wait for seconds. A matcher now sends at most 64 checks and 64 KiB per gateway ahead of the cuts. Two faulty gateways together can still exceed the burst by 48 checks.

**Handshakes.** The peer listener shares the gateway's code: 100 key exchanges per second in turn by source, and a full list closes the oldest connection of the largest source.
Before, 256 idle connections kept every peer out.

`scripts/bench-on-one-core` at a941bd9 on a quiet 32-vCPU machine, with three clusters side by side on separate CPUs. Nothing failed, and there was no violation:

| Fault | p99, ms | Longest gap, ms |
|---|---|---|
| None, with matchers 3 and 4 on other CPUs | 327, 345, 331 | 270, 309, 259 |
| `flood` | 404, 334, 340 | 336, 257, 250 |
| `valid-flood` | 533, 433, 442 | 604, 487, 447 |

The slowest orders of `valid-flood` took 640 to 890 ms, mostly in its first seconds. I suspect that the liars then use up the chunks that they may fetch once, which I did not pace, because a correct matcher catches up with them.

**Those floods were partly stale.** A flooder did not expect the chunks that it requested, so it throttled its correct peers and fell behind, by up to 60 s at the peak.
Its votes and reports were then cheap to drop. I found that only afterwards, and it may apply to the earlier `valid-flood` figures too. Since 64eae85 the flooder reads them and keeps up.
No quiet machine was free after that. On a host at a load average of 50 to 60, whose other work shared the one core, `valid-flood` gave a p99 of 3,142, 2,220 and 884 ms, and nothing failed.
In the first of these, p99 was set by six seconds in which the ledger nodes' use doubled, probably for a snapshot. I have no run without a fault on that host, so the one-core target is not confirmed.

At 250,000/s for 60 s on that shared host, with nothing failed and no violation:

| Fault | Commit | p99, ms | Longest gap, ms |
|---|---|---|---|
| `flood` | 3bd3366 | 273, 287 | 246, 285 |
| `valid-flood`, partly stale | 3bd3366 | 311, 286 | 305, 390 |
| `valid-flood` | 64eae85 | 287 | 293 |

## Floods from gateways and ledger nodes

Such a node repeats its last message of each kind at the limit, and requests the last batch of every shard. One exploratory run at 250,000/s, 8 s per fault, on a host whose disk also stalled:

| `valid-flood` from | Observation | Change, not measured |
|---|---|---|
| A gateway | The ledger nodes used 3.7 cores instead of 1.5. p99 was 1,007 ms, with the flooder's own clients, and nothing failed | A quarter of the queries and subscriptions, and a third of the chunks |
| A ledger node | p99 5.7 s and 14% failed. By reading, each matcher's event loop copied up to 256 results per interval | 8 fetches per interval |

A ledger node's transfer offer made each gateway and sibling allocate 1 GiB. Such a transfer now takes memory only as its requested fragments arrive.

With these changes, one run with escrow at 250,000/s, with 9 s per fault. Without a fault, p99 was 239 ms, and matchers and ledger nodes used 4.0 and 0.9 cores:

| Fault | p99, ms | Longest gap, ms | Failed | Cores of matchers, ledger nodes |
|---|---|---|---|---|
| A ledger node, `valid-flood` | 240 | 207 | 0 | 4.0, 1.2 |
| A ledger node, `flood` | 245 | 213 | 0 | 4.3, 1.4 |
| One of three gateways, `flood` | 241 | 212 | 0 | 3.9, 1.1 |
| One of three gateways, `valid-flood` | 300 | 211 | 5.7% | 8.5, 2.8 |
| The same for 13 s, in a second run | 443 | 359 | 4.4% | 8.3, 2.9 |

Every failure was a refusal as overloaded. In the second run only the flooder's grant left the open state, and its clients moved to the other gateways. The report does not separate their latencies.

Still open: such a gateway doubles the matchers' CPU time. By reading, each repeated chunk is hashed, verified and given shares before it is recognized.
A ledger node's requests to siblings are bounded by one reader's time, not by bytes.

## The promise check without idle CPUs

Two `lying` clusters with escrow shared three cores of a busy host.

| Conditions | Result |
|---|---|
| A high scheduling weight and data in memory, 337690e | Nothing failed. One cluster passed, and the other had one gap of 1.01 s |
| The usual weight, five pairs of runs at load averages of 50 to 240 | 0 to 10% failed, and gaps of up to 9.8 s. The longest came before any flood, while whole processes did not run |
| A high weight and the shared disk, one pair | 7 and 11% failed, in a disk stall that hit both clusters |

The gap of 1.01 s explains the pause around `wrong-shares`: a former flooder was still catching up when two other matchers began to lie, so three matchers were missing.
The flooder's fix above addresses that lag, but the one pair after it ran at the usual weight, and had 1.3 and 2.3% failed.

## One core on a quiet host

`scripts/bench-on-one-core` with `valid-flood` at e1db9bf, three clusters side by side for 60 s with different seeds: p99 362, 368 and 462 ms, and longest gaps of 333, 338 and 434 ms. Nothing failed, and there was no violation.
In a pair of 30 s runs under `perf`, the core was busy for 46% of the time without a fault and 57% with the flood, at a p99 of 309 and 327 ms. The difference is spread over reading, handling and sending messages.
So the limits bound the flood to the intended tenth of a core, and I changed none. The earlier 884 to 3,142 ms did not recur. Other work had shared that core.

## Shares at a restart

After a restart of every node at 250,000/s, correct matchers bypassed each other nine times. I first suspected that the allowance at a start was too small for ten repeated vectors.
A log of each delayed frame showed that all had arrived while their receiver was still reading its disk, and the allowance was granted only after that.
It is now granted first. The stored chunks then add the batches that may be unsettled, which this load does not need.

| One run each | Delayed frames of shares | Bypasses | Expired operations | Gap, ms |
|---|---|---|---|---|
| Before | 15, for up to 315 ms | 9 | 52,573 | 1,811 |
| After | 0 | 0 | 7,527 | 1,774 |

## One core of other machines

On a548eb4, each run had its own 8-core VM. `flood` had p99 353, 382 and 393 ms with none failed (seeds 9748, 9750, 9752). `valid-flood` had 3,424, 7,651 and 595 ms,
with 0.03%, 5.6% and none failed (9749, 9751, 9753). In the two misses the core was 90% busy, and 3 and 28% of the reads failed. So the limits lack a margin for such a core. The cause was not traced.

The core seems to matter more than the flood. Four more such VMs ran side by side at e87784e, with 15 s of `perf` on the nodes' core, which adds to its load:

| Fault | p99, ms | Failed | The core was idle for |
|---|---|---|---|
| None, with all seven matchers on the core | 27,394 | 74% | 0 |
| `valid-flood`, with five | 11,682, 8,233, 2,621 | 18%, 13%, 0 | 0, 0, 4% |

In the last run, the handlers of all matchers' messages, correct ones included, took 6% of the core. Writing snapshots and hashing state roots for 2,000,000 accounts took 20%, and the kernel's first use of pages 9%.
The run without a fault has two more matchers on the core, so it is not an exact control. It shows that such a core cannot carry this population at 1,000/s.

A lower thread priority for the snapshot's writer and the state root's hashing (42103a8) was reverted. In two runs each on such VMs, p99 was 12,059 and 13,173 ms with it, and 13,156 and 15,614 without.
The median fell from about 1,400 to about 790 ms. On the 32-vCPU machine, while its host was busy, `valid-flood` had p99 8,815 ms with 12% failed, and 1,364 ms.

One collapsed run at f114cb7 ended with 262 unchecked batches and `acknowledged_lost` of 13. That counter includes acknowledged operations that are still unanswered when the benchmark stops,
and one connection had not caught up. The run's data was not kept, so those 13 were not confirmed in the ledger.
Two runs that starved the core on purpose, with 8 and 40 busy loops, recovered with every batch checked and none lost.
With 60 busy loops until the benchmark had stopped (130a4f9, seed 31), the report recurred: 35 unchecked batches and 35 lost operations, all unanswered.
I logged their traders, nonces and batches, restarted the nodes on that data, and read each trader's history. All 35 were applied in their acknowledged batch.

Recognizing a gateway's repeated chunks before hashing them was not built. The same gateway can send new chunks at that rate, which a correct one does at its largest batch, so the bound would not change.

### What fills the core

On Zen 5 at 130a4f9, six runs by themselves had p99 423, 1,337, 800, 383, 438 and 458 ms. Nothing failed. In a profile by seconds, the core is about 68% busy between snapshots.
For 14 s of every 30, the nine nodes' snapshots and state roots take the rest. The slowest second was nearly always the 39th of the load.

That second is one of the flood's bursts, which come about every 5.5 s and add 10 to 12% of the core for a second. A liar's request names 512 chunks, and all five correct matchers answer both liars at once.
The mean stays within the limits. A burst that meets the snapshots saturates the core, and the gateways then fall behind for up to 8 s, while a cut is still ordered in 140 to 300 ms at p99.

| Variant | p99, ms, alternating | p99, ms, four clusters side by side |
|---|---|---|
| Unchanged | 383, 438, 458 | 400, 392, 1,991, 420 |
| Hashing pauses for twice each step's duration, up to 5 s in all | 710, 523, 391 | |
| For eight times that duration, up to 10 s | 366, 505, 621 | |
| Paced hashing, and chunks served in paced steps of 32 (b4adeb2) | | 703, 388, 612, 2,708 |
| A bound on the gain: requests of over 64 chunks are ignored | | 408, 449, 469, 451 |
| The same with paced hashing | | 480, 386, 615, 476 |

Neither pacing gained anything, so b4adeb2 was reverted. Pacing moves work but removes none, and nine paced nodes still fill the core.
Two busy loops on the core between snapshots delayed no order beyond 560 ms, so it probably matters that the work runs inside a process with one thread.
Not tried: reading a request's chunks through one open file, which is two thirds of a read's cost.
