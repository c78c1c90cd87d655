# Where the time goes

## The question

Every node and the load together saturate one 32-core machine at 690,000 to 890,000 operations/s, so it cannot run the main job of 2,000,000/s.
On separate machines, where does an order's time go at that rate, with 200 ms and with 50 ms batches? Do the machines compute, send, sync or wait, and which are last?

## Method

The [baseline of 0.5.0](baseline-0.5.0.md) ran `workloads/peak.json`, scaled, for 60 s after a 10 s ramp, with escrow and price bands, through `scripts/hosts/`.
There were 7 matchers of 8 vCPUs, 32 ledger processes on 8 machines of 4, 8 gateways of 4, 6 generators of 8, and a coordinator of 8. All were Zen 4 VMs, at least 2 ms apart by round trip.
Their traffic crosses user-space tunnels on their own vCPUs. Four matcher machines were replaced for their steal time, two of them between runs B and C, but steal stayed high on every role.
Each column is one run, with a seed from 3701 to 3704, and none had a violation. **These figures describe contended hosts.** Earlier, on quieter ones, release 0.4.0 settled all of 2,000,000/s at a p99 of 430 to 484 ms.

## Time against the limit

| | A: 200 ms | C: 200 ms | B: 50 ms | D: 50 ms |
|---|---|---|---|---|
| Offered/s | 2,000,000 | 2,000,000 | 2,000,000 | 500,000 |
| Settled/s within the 60 s | 1,615,000 | 1,438,000 | 570,000 | 479,000 |
| Failed, nearly all refused as overload | 17% | 9.7% | 71% | 4.2% |
| Operations per envelope | 6.4 | 6.3 | 2.2 | 3.5 |
| Typical operation, ms | 446 | 427 | 370 | 152 |
| Its limit | 162 | 162 | 53 | 46 |
| Slowest 1%, ms | 1,612 | 1,749 | 1,573 | 384 |
| Its limit | 260 | 260 | 78 | 71 |
| Slowest 1% over the limit | 6.2 | 6.7 | 20 | 5.4 |

The limit is the sum of four parts that no implementation of this protocol avoids on these machines:

- The wait for the cut: half an interval for the typical operation, and 99% of one for the slowest.
- Eleven one-way hops of 1 ms: to the gateway, to the matchers, report, proposal, two votes, shares, result signatures, to the ledger, its announcement, and to the client.
- Three syncs in series of 2 ms, the lowest median measured here. The release has eight.
- Clearing, divided perfectly over 8 vCPUs, at one thread's earlier measured 0.9 us per operation (1.3 in D's small batches): 45, 11 and 4 ms. This part is a limit of the present algorithm, not of the hardware.

The rate is within the hardware's limit. At 1.1 us per operation and 6 us per envelope, 2,000,000/s take 4.1 of a matcher's 8 vCPUs with 200 ms batches (320,000 envelopes/s), and 5.1 with 50 ms (480,000).
A matcher received at most 133 MB/s and wrote 126 MB/s, and its disk was busy 17 to 19% of the time.

## Phases

Each cell is in ms: the median duration on the node that completes half of its role, 90% of it, and all of it. Those are nodes 4, 6 and 7 of the matchers, 16, 28 and 32 of the ledger, and 4, 7 and 8 of the gateways.
In parentheses is the median node's slowest 1%. The nodes are ranked by their medians over the run, not batch by batch. The step from the second figure to the third is the long tail.

| Phase, in order | A | C | B | D |
|---|---|---|---|---|
| Matchers agree on the cut | 53, 64, 67 (356) | 35, 37, 40 (121) | 58, 59, 61 (249) | 16, 17, 20 (43) |
| of which each sync of a vote | 3.4, 24, 24 (34) | 2.9, 4.0, 6.8 (37) | 2.9, 13, 22 (35) | 1.9, 2.7, 2.7 (15) |
| Wait for earlier batches and signatures | 0.1, 2,311, over 10,000 (142) | 0.1, 4.8, 19 (106) | 0.1, 7,772, over 10,000 (47) | 0.1, 0.1, 0.1 (11) |
| Admit envelopes | 13, 47, 62 (67) | 13, 20, 24 (62) | 16, 31, 49 (54) | 5.9, 6.8, 7.0 (18) |
| Exchange shares and accept keys | 15, 48, 61 (566) | 16, 16, 17 (377) | 15, 21, 76 (223) | 3.7, 4.0, 4.1 (11) |
| Decrypt | 10, 44, 48 (47) | 10, 14, 18 (39) | 3.6, 10, 16 (28) | 1.4, 1.6, 1.7 (6) |
| Clear | 70, 222, 238 (212) | 64, 100, 114 (225) | 27, 58, 85 (95) | 11, 13, 13 (32) |
| Wait for five result signatures | 22, 57, 57 (257) | 18, 30, 42 (591) | 61, 81, 106 (1,214) | 2.4, 6.8, 7.1 (20) |
| Ledger, from the certificate until durable | 15, 26, 47 (46) | 17, 32, 68 (96) | 8.7, 17, 25 (49) | 5.8, 24, 25 (93) |
| Gateway publishes | 11, 15, 18 (62) | 12, 23, 27 (65) | 3.5, 5.5, 6.0 (19) | 0.6, 1.6, 1.7 (33) |

## What the machines did

These are percentages of all vCPU time during the 60 s, as means of each role's machines, from `/proc/stat` and the node's own process times. They include the slowest machines, and are not divided by phase.
*Computing* is the node's user time. *Sending* is its system time plus all other busy time, which is the tunnel, interrupts and the recorder; it also contains the file system's work.
*Disk* is I/O wait. *Host* is steal time: a runnable vCPU waited for a physical core. The generators' times were not divided.

| Role, run | Computing | Sending | Disk | Host | Idle |
|---|---|---|---|---|---|
| Matchers, A | 45 | 15 | 2 | 12 | 26 |
| Matchers, C | 44 | 14 | 2 | 10 | 31 |
| Matchers, B | 46 | 15 | 2 | 15 | 22 |
| Matchers, D | 28 | 14 | 3 | 10 | 46 |
| Ledger, A | 13 | 9 | 1 | 10 | 66 |
| Ledger, C | 15 | 10 | 1 | 18 | 56 |
| Ledger, B | 13 | 15 | 2 | 21 | 49 |
| Ledger, D | 9 | 10 | 2 | 30 | 49 |
| Gateways, A | 8 | 19 | 0 | 23 | 50 |
| Gateways, C | 9 | 20 | 0 | 28 | 42 |
| Gateways, B | 13 | 22 | 0 | 19 | 46 |
| Gateways, D | 9 | 25 | 0 | 25 | 41 |

Idle time is the wait for the next batch, and on a matcher also for its peers' votes, shares and signatures, which the phases above give.
In a 10 s profile of matcher 0, signatures took 21% of its CPU time in C and 24% in B. In B the search of the nonce table took another 9%.

## Why the last ones were last

**Slower machines, not more work.** Every matcher gets the same input, and a role's machines had similar user times, but their steal times ranged from 0 to 63%.

| Run | Last in most of its role's phases | Its steal time | The role's median |
|---|---|---|---|
| A | Matchers 5 and 6, which fell seconds behind | 21% and 36% | 7% |
| B | Matchers 5 and 6 again | 44% and 28% | 7% |
| C | Matcher 2; ledger machine 6; gateway 4 | 21%; 47%; 63% | 9%; 15%; 27% |
| D | Ledger machines 6 and 3 | 56% and 49% | 23% |

No fault was injected. The wait for result signatures is the reverse case: the fastest matcher waits longest.

## What follows

1. **Two slow matchers use up the quorum's slack.** In A and B they stayed seconds behind, so each batch needed all of the other five, and took every pause of theirs. A matcher that is behind should have less to do, for example by skipping to a certified state.
2. **With 50 ms batches, flow control costs more than it saves.** B used as much matcher CPU as A for a third of the operations, because limiting the market makers leaves 2.2 operations per envelope. D refused 4% while its matchers were idle 46% of the time.
3. **The tail is in the waits for peers.** In the three full runs, the slowest 1% of the share exchange and of the result's certificate were 12 to 38 times their medians, against 3 to 4 for clearing.
4. **Slow ledger machines show in the typical batch,** probably because two of them share shards. In D, 62 ms pass from the acknowledgment to the publication, of which the matchers' median phases explain 25. [A simulation](ledger-at-50-ms.md#the-tail) later showed another cause, the gateway's single source.
5. **The matchers' own work per batch is twice the limit.** In C, admission, keys, decryption and clearing take 103 ms in series, against 45 for a perfectly parallel clearing.

[The next run](where-the-time-goes-2.md) follows the changes that these led to. Points 2 and 4 are inferences from these figures, and no experiment has isolated them.
