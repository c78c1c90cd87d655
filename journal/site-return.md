# A site's return with 50 ms batches

The target for `nearby_site_faults` is a p99 of 250 ms in every phase, no gap above 500 ms and no order above 1 s. It had [only run at half its rate](slow-matchers.md#on-real-processes).
At the full 400,000 operations/s, the gap is met, the slowest order in two runs of three, and the p99 in every phase but the site's. **That phase misses it by a factor of 2.7 to 5.**

## Changes

| Defect | Change | Test |
|---|---|---|
| A matcher that had been cut off had missed the signature checks too, and verified every signature itself. That takes longer than clearing the batches | With the first request for a chunk of a finalized cut, it asks for the peers' stored checks, and adopts three equal ones as it does live ones (84f72981) | `TestMatcherThatCatchesUpAdoptsOnlyStoredChecksOnWhichThreePeersAgree` |
| Gateways sent no chunks to a suspended matcher. It fetched each from its peers, and its checks came late. This was the untraced slowness of the last phase | They keep sending them (2c2a0409) | `TestSuspendedMatcherStillGetsChunks` |

## Measurement

`--preset low-latency --time-scale 0.5`, built with the profile, with all nodes on one idle 32-vCPU VM. *After* is 3c0289d6, and *before* is that commit with both changes reverted. They ran alternately; the changes were not timed separately, but act in different phases.
The vCPUs waited 2 to 9 s for their host. No run had a violation or a gap above 189 ms. Latencies are in ms.

| | p99 without a fault | The site's loss and return | Two liars | No fault again | Slowest order | The site's matchers are back in service after, s |
|---|---|---|---|---|---|---|
| Before | 143 | 1,130 | 214 | 204 | 1,317 | 6.8 |
| After | 144 | 1,212, and 2.1% failed | 238 | 241 | 1,323 | 5.4 |
| Before | 168 | 1,237 | 241 | 212 | 1,309 | 5.9 |
| After | 139 | 744 | 203 | 179 | 935 | 4.4 to 4.8 |
| Before | 142 | 871 | 193 | 207 | 1,234 | 5.0 |
| After | 136 | 664 | 207 | 155 | 947 | 3.2 |

The catch-up is shorter in all three pairs, and the phase's p99 is lower in two. In the last two phases, the p99 of `wait_for_verdicts` fell from 27 to 36 ms to 5 to 9, and that of `proposal_stored` from 18 to 25 to 1 to 4. The orders' p99 there shows no clear gain.
In an earlier set of six runs, five waited 190 to 670 s for their host and were discarded. The sixth, without the stored checks and at a time scale of 0.55, had 135, 664, 178 and 155, so runs differ by as much as the change gains.

## Where the miss is

Dead leaders' views and failovers were the first guess, and are not the cause: the loss shows in one second only, whose slowest order takes 400 to 530 ms.
The *return* shows for 3 to 5 s, as long as the catch-up, at 650 to 1,300 ms. Small traders then have a p99 of 685 to 930, and 17 to 34% of their orders are held past a cut.

The likely cause, which no experiment has isolated: about 27.5 of the 32 vCPUs are busy, so the catch-up takes CPU time from the healthy matchers. The p99 of their clearing rises to 60 to 78 ms, they report a lower capacity, and the gateways start to limit, with bundle periods of 250 ms to 1 s.
If that is right, matchers on their own machines do not show it. That run is the next step.

The roofline of the return is no delay at all, because the other five matchers need nothing from the two. That of the loss is two proposal timeouts and a client's failover.

## Three further attempts

These follow [bug 2062](bug-2062-paused-matchers.md), on 93f106f4, and are scaled to four CPUs of a busy machine, of which the processes use about 3.2: 1,000 traders, 10,000 operations/s, eight ledger nodes, and a site cut off for 5 s of a 14 s phase.
The variants alternated. The first two rounds had their data on a disk whose syncs had a p99 of up to 90 ms, because of other writers, and the last three in memory. No operation failed, and no run had a violation. **The full rate was not run again.**

| Variant | The phase's p99 on disk, ms | In memory | Longest gap in memory | Back in service in memory, s |
|---|---|---|---|---|
| Unchanged | 284, 232 | 318, 201, 147 | 156 | 0.9 to 2.2 |
| Backlogged matchers count as absent voters, and do not lead (81e16922) | 241, 288 | Not run | | |
| The replay is paced at twice the live rate (865ec281) | 751, 438 | 229, 329, 273 | 270 | 4.4 to 5.9 |
| The site's two matchers get a niceness of 19, from outside | 951, 203 | 180, 154, 185 | 145 | 1.2 to 3.6 |

Without a fault, the p99 in memory was 92 to 119 ms. Both redesigns failed, and were removed. Pacing prolongs the catch-up, and so the part of the phase that it disturbs.
The low priority had the best median, which fits the guess that the CPUs are the cause, but lies within the range of the unchanged runs. It is no option for the product, because an unprivileged process cannot raise its priority again.

At the full rate, the two matchers replay 5 s of work each, which is about 20 core-seconds at an estimated two cores per matcher, and 4.5 vCPUs are idle. So any catch-up within 4.4 s saturates that machine.
