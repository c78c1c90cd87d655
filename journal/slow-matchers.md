# Two slow, dead or lying matchers with 50 ms batches

## Problem

On [separate machines](where-the-time-goes.md), the slowest 1% of the share exchange and of the result's certificate took 12 to 38 times their medians, and two slow matchers stayed seconds behind.
A quorum needs any five, so each wait for *particular* matchers is a defect. Reading the code, and counting messages in the simulator, showed five.

| Wait or extra work | Cause | Change |
|---|---|---|
| A long vector waits for the two slow matchers | Each went to the next three peers. The successor of two slow neighbours had two vectors, and needs three. It was itself needed for every result | Vectors go to the next four. The requests after a mismatch, and the 256 batches of unrequested vectors, are deleted |
| A leader that is silent or late costs 90 to 240 ms | Its proposal had the whole view timeout, and counted as late only after half of that | A proposal timeout |
| The five healthy matchers verify most signatures themselves | A chunk whose three verifiers included a late one was verified by everybody | Silent matchers, and those that announce a backlog, are assigned nothing |
| A matcher that is far behind verifies every signature | It read its chunks back from the disk, and ignored the peers' checks | It adopts any three equal checks |
| One late or dead voter makes every matcher forward both certificates | Forwarding stopped only with all seven votes | A peer that has voted to finalize, or has signed the cut, gets none |

## The proposal timeout

A proposal needs no sync, and replacing its leader takes one round of votes. So the first f leaders of a marker get a fifth of `view_timeout_ms` plus three measured latencies, and a penalty from half of that on.

`BenchmarkFaultyMatchers`, in virtual time: two consecutive leaders fail for 10 s. Each cell has the p99 and the longest gap in ms, on one site. Healthy is 65 and 51.

| Fault | Before, 4 seeds | First version, 4 seeds | Final, with the other changes here and the shorter syncs, 2 seeds |
|---|---|---|---|
| Paused | 81, 281 | 68, 112 | 64, 53 |
| Proposals 90 ms late | 150, 140 | 87, 110 | 85, 113 |
| Every message 40 ms late | 101, 126 | 68, 111 | 90, 116 |
| Each event takes 0.4 ms | 77, 196 | 89, 89 | 72, 101 |

The final row of the pause had lucky timing; two leaders that fail in their turns cost two proposal timeouts. A late leader still gets a turn after 1, 5, 21 and 53 s, which is 3% of the batches in these 10 s and under 1% in a minute.

**Two wrong versions.** Both came from one fact: a voter that votes to nullify cannot vote to finalize, so with two matchers down, one needless nullify vote costs a whole view.

- The first version also skipped a leader whose last vote was overdue by the proposal timeout. That fell just before the next cut, and hit matchers whose disks were slow but whose proposals were on time.
  With slow workers on four sites, the p99 rose from 93 to 125 ms. That rule keeps the view timeout.
- With one of three distant sites lost, single voters penalized correct leaders, whose delay had just grown. The p99 rose from 606 to 826 ms over 12 seeds.
  Absent voters now count against the f penalties, and with f worse voters a leader gets the view timeout. That case then had 495 ms, and a longest gap of 494 instead of 670.

## Who verifies

Matchers must agree on the assignment, or they wait for checks that nobody computes.

| Signal | Outcome |
|---|---|
| A peer's result signatures are two batches old | Not built. Observers would disagree about a matcher near that limit |
| The matcher announces that two settled batches await its clearing, which exempts it for 2 s | Chosen. Settlement takes five results, so at most two correct matchers can be that late. A liar can only exempt itself |
| No message during three finalized cuts | Chosen, for a partition or pause, which closes the links only after 3 s |

The part of all signatures that each matcher verified, in `TestMatchersWithABacklogVerifyNothingUntilTheyHaveCaughtUp` and `TestSilentMatchersAreAssignedNoSignatures`. Healthy is 43%.

| Two matchers | They, before | After | The other five, before | After |
|---|---|---|---|---|
| Clear nothing for 3 s, and then catch up | 47 to 54% | 0 | 51 to 79% | 53 to 69% |
| Are silent | | | 86 to 100% | 54 to 62% |

Signatures were 21 to 24% of a matcher's CPU time.
Skipping an unavailable matcher in cyclic order gave its successors 71% and the others 43%. Each chunk now ranks the matchers by its digest.

A wrong check now counts as a missed one. Before, a liar's chunks were verified only once its disagreement arrived. With checks 33 ms late, a matcher waited until the deadline for 4 of 100 chunks, and now for none.
That was not measured on real processes. A liar that is wrong in three of eight checks still causes the wait.

## Forwarded certificates

Messages per second between matchers, with this change alone, one seed: 4,041 to 3,251 with two dead matchers, 8,422 to 7,250 with two that send 40 ms late, and 10,454 to 9,305 with slow workers. Healthy stays at 6,165.
The p99 did not change.

## On real processes

`kiwara bench --workload workloads/nearby_site_faults.json --preset low-latency --rate-scale 0.5 --time-scale 0.45 --ledgers 8`, which is 200,000 operations/s, on a 32-vCPU AMD EPYC VM, built without the profile.
3d6d5e73 and aeb8daaa ran alternately, with random seeds. The second has [early shares](early-shares.md) and every change above but that of wrong checks. Both precede the paced window. No run had a violation.
Each cell has the p99 in ms, and the failed share if there is one. *Wait* is the vCPUs' wait for their host.

| Commit; wait, s | No fault | A site's loss and return | Two liars | No fault again | Slowest | Longest gap | Matcher cores without a fault |
|---|---|---|---|---|---|---|---|
| Before; 205 | 124 | 668, 9.6% | 503, 23% | 167 | 904 | 205 | 8.17 |
| After; 374 | 333, 10% | 479, 7.1% | 271 | 203 | 832 | 201 | 9.09 |
| Before; 17 | 124 | 281 | 189 | 117 | 422 | 156 | 8.60 |
| After; 3 | 106 | 264 | 144 | 122 | 411 | 155 | 7.49 |
| Before; 2 | 111 | 263 | 180 | 116 | 380 | 149 | 7.76 |
| After; 1 | 104 | 236 | 139 | 114 | 386 | 106 | 7.53 |

The target is 250 ms in every phase at twice this rate, which was not run. The shortened phase of the site's loss makes its p99 stricter: the orders that the lost site's clients send before they fail over are a larger part of it.
The last phase is slower than the first on both commits, and the median matcher's slowest 1% then wait 12 to 15 ms for their verdicts, against 0.5. [A later entry](site-return.md) has the cause, and the full rate.

## Not changed

- A matcher whose decoding is slow requests chunks that wait in its own queue, and so decodes them twice. With 20 ms per task, two such matchers were sent 131 chunks per batch.
  Postponing the request would let a faulty gateway delay votes, by keeping a chunk with the same header in that queue.
- With two matchers that send only to their two successors, about 1% of the simulated orders missed a cut, although settlement was regular. That was not traced.
- A result needs five signatures, so with two slow matchers each batch still takes every pause of the other five.
