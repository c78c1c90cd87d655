# From the cut to the trader

Trader reveals had become slower than in 6e720e5, and three guesses at the cause had failed ([throughput.md](throughput.md)).

**Method.** A temporary patch made both versions log the wall-clock end of every stage, and the times of one envelope in 16. That gives a timeline per batch.
Variants took turns every 2 s within one run, so the host's noise reached all alike; each has 20 to 40 batches.
"Zen 3" has 32 vCPUs, and is quiet unless stated. "Starved" is `peak` on 15 or 16 Zen 5 vCPUs without AVX-512, of which it needs 13 to 14.

## The regression

Median milliseconds after the cut was due, starved, one run each:

| | Cut final | Acknowledged | Close final | Ledger synced | Published | p99 | Held past a cut |
|---|---|---|---|---|---|---|---|
| 6e720e5 | 17 | 29 | 179 | 192 | 205 | 437 | 0.6% |
| 7c8cef5 | 29 | 50 | 202 | 229 | 248 | 566 | 5.4% |

A batch settles about 200 ms after its cut. Work that crosses that time delays the next cut, which delays its own close. Four things fed that loop.

| Cause | Change | p99 before, after, in one run |
|---|---|---|
| Held operations were signed and verified 10 to 40 ms before the cut; in 6e720e5, 50 to 80 | Those of the first half of a batch leave a third of an interval early, and later ones wait at most half of their slack | Zen 3: 480, 458 on a busy host. At 500,000/s: 584, 526. Escrow: 277, 267 |
| The result was speculated 125 ms into the window, during the close, after 50 idle ms | It is speculated when the reveals pause | With a fixed 88 ms, at 500,000/s: 526, 518; p50 402, 370 |
| An excused miss invalidated the speculation, in 23% of the batches at 500,000/s. The repeated work made gateways late, which excused more | Excuses are predicted, and while they vary, the result waits for the attestations | Starved, two runs: 670, 540, and 1 core less. No gain on a quiet host |
| The ledger nodes that had committed applied the batch while the others still committed | They apply it at the next read, or after 25 to 112 ms | At 500,000/s: 468, 458, and the publication 15 ms earlier. Escrow: 290, 285 |

Alternating runs of 7 s on Zen 3 then gave 390, 390 and 387 ms against 404, 391 and 393 for 6e720e5, and 438 against 446 at 500,000/s. Those include other work on clearing and signatures.
**A starved machine still does worse:** 540 against 482, because half of its batches have excused misses. So do 40,000 connections on Zen 3: 488 against 420, because
sending the acknowledgments can take 50 ms, after which the attestations miss the close. Charging misses one batch later would remove that, and would change the rules.

| Wrong guess | Measurement |
|---|---|
| A margin of 50 ms instead of 20 is enough | It only moves the burst: 472 instead of 458 |
| The removed timer slack | Starved: 557 without, 555 with 500 us |
| Gateways need spare threads | Starved: 557 without, 588 with |
| Shorter scheduler slices (300 us) let votes preempt clearing | Escrow: 286 without, 285 with |
| Pre-written log files sync faster | 32 concurrent syncs of 130 KB: 5.8 ms appended, 5.7 overwritten. `O_DIRECT` took 3.8, and was not built |

## Escrow

Zen 3 at 500,000/s, where p50 and p99 were 186 and 288 ms for 40 s. A floor is an estimate, from 1.2 ms per sync and the stage's CPU time over a matcher's share of the machine.

| Stage | Ends at, ms | Takes | Floor |
|---|---|---|---|
| Consensus, with three syncs; verdicts meanwhile | 10 | 10 | 5 |
| Shares | 19 | 9 | 3 |
| Decryption | 26 | 7 | 3 |
| Clearing | 55 | 29 | 18 |
| Certificate and the slowest shard | 68 | 13 | 7 |
| Publication, until 97% of the operations are seen | 78 | 10 | 5 |

Ledger nodes decode each record three times, to validate, index and apply it, which is a quarter of their CPU time. Looking traders up by index, with prefetching,
took the history index from 45 to 33 ms per batch of `peak`, summed over the nodes.

## Faults

| Fault | Cause | Change | Before, after |
|---|---|---|---|
| Wrong results | Disagreeing signature checks waited for the timeout, 50 ms in every batch | Verify at once, and wait less once the cut is proposed | p99 345, 294 on Zen 5, with other commits |
| Two matchers down | All five verified the chunks that had a dead verifier, so each did 83% of the work | Assign chunks among the connected matchers: 60% | Not measured by itself |
| Every node restarted | All cores are busy for 1.2 s. Afterwards, streams that had once replayed alone stayed alone | The ledger indexes later and allocates in blocks; a matcher reads and restores in parallel; streams share reads | First settlement 2.3 s after the start on a busy host, then 1.9 s. Not measured apart |

Escrow on Zen 3 at 657a7ca, one run each, with no violation:

| Workload | Result | Failed |
|---|---|---|
| `peak_two_dead` | p99 289 ms | 0 |
| `peak_two_lying --time-scale 0.5` | p99 262 ms | 0 |
| `peak_leader_down` | p99.9 371 ms | 0 |
| `peak_full_restart` | First settlement 1.7 s after the start, and a gap of 2.3 s | 15% in the 6 s from the kill, then 0 |

Earlier shortened runs were worse: two dead matchers gave p99 318 ms, and a paused and a killed leader p99.9 429, on Zen 3 with a busy host, where two withholding matchers gave p99 373.
On the shared Zen 5 the first two gave 552, with syncs of 100 ms before the fault, and 524, when a leader was paused while the previous one still caught up.

## Threads and pages

| Switched off | Measurement, on and off | Kept |
|---|---|---|
| A matcher's spare threads | Escrow on Zen 3 at 500,000/s: p99 285, 286. On 22 saturated vCPUs, where clearing overlaps the next cut, it is certified after 57 and 75 ms | Yes |
| The thread limits | The same: 285, 288. On a busy host: 530, 767 | Yes |
| Huge pages | Trader reveals on Zen 3: 390, 392, and 9.6 against 10.0 cores, one run each | Yes |
