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

## Not built

Pacing the catch-up would help only nodes that share a machine, and would prolong the time in which the network tolerates no further fault.
