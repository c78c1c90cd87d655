# Backpressure at the gateway

[Credit](credit.md) has replaced this design.

## Problem

At twice the capacity, accepted orders must settle within 2 s, 80% of the capacity must still settle, and small traders must not starve.
Under faults, a settlement gap of up to 1 s must refuse nothing. The capacity is unknown and depends on the mix of traffic.

## What was tried, in order

1. **Backlog thresholds** (8 unsettled batches for orders, 10 for cancels). They handle stalls, and were kept for that.
2. **A window of recent throughput, enforced only while there is a standing queue.** As in CoDel, the signal is the delay of a batch's
   *newest* envelopes, which is high under overload and low right after a gap. In the model of `limiter_test.go`, waiting for a second
   late settlement let the delay reach 2.05 s. Halving the required duration changed nothing, because under overload settlements are
   400 ms apart. Looking at the age of the oldest unsettled batch gave 1.85 s.
3. **Heaviest senders first, and nothing else, collapses.** On separate machines, 625,000 offered a second settled 388,000, and 1,000,000 settled
   229,000: the gateways refused the bundles and kept one signature per operation. Bundles now have a guaranteed part of the window. In the model:

   | Guaranteed part | Settled, of capacity (a signature costs 3 operations) | Small traders accepted (they ask for 62% of the capacity) |
   |---|---|---|
   | 0 | 78% | 94% |
   | 1/2 | 84% | 92% |
   | **3/5** | 90% | 83% |
   | 2/3 | 95% | 76% |

   This is a trade-off: the model test's bound for small traders went from 95% to 80%. Afterwards, on separate machines with a capacity
   of 1,000,000, 1,500,000 offered settled 702,000 at p99 2.06 s (one run, with other changes).
4. **A lack of CPU time makes no queue. It makes reveals late,** so acknowledged orders fail as unrevealed while batches settle on time.
   I had not expected this failure. A ceiling on the window now falls when reveals are late and the gateway is slow too; traders can cause
   only the first. The first version needed two consecutive cuts with 6% late reveals, and left about a third of the acknowledged operations
   unrevealed. The present one reacts to any two cuts in 16 with 1%, falls in proportion to the late share, and recovers along a cubic curve.
5. **The SDK undid the gain.** After a refusal it stopped holding operations until the cut, and sent more frames and signatures. The
   generators grew from 8 to 11 cores as the matchers shrank. It now keeps holding.

`peak` with the cluster and the generators on one 32-core Zen 3 VM, which sustains between 250,000 and 400,000 a second. Each pair is three
alternating runs of 13 to 18 s. The host was contended in some runs, which explains much of each range.

| Change | Offered, gateways | Settled, thousands/s | Settlement p99, s | Unrevealed, millions |
|---|---|---|---|---|
| First ceiling | 800,000, 8 | 111-223 to 171-242 | 4.0-6.8 to 2.9-5.6 | 0.59-0.70 to 0.36-0.57 |
| A standing queue also counts as slow | 700,000, 7 | 178-284 to 235-258 | 2.0-3.8 to 2.7-3.6 | 0.41-1.00 to 0.39-0.54 |
| That, and 1% instead of 6% | 700,000, 4 | 114-174 to 154-243 | 1.5-2.4 to 1.3-1.6 | 1.70-2.22 to 1.62-1.67 |
| Present ceiling instead of the first | 700,000, 4 | 78-194 to 125-195 | 1.4-4.0 to 1.1-1.5 | 1.52-2.24 to 0.62-0.85 |
| The SDK keeps holding | 700,000, 4 | 83-134 to 156-221 | 1.3-2.6 to 1.1-1.4 | 0.55-0.70 to 0.45-0.73 |
| The Go SDK refuses before signing until the retry time (a quieter host) | 700,000, 4 | 244-355 to 339-352 | 1.1-1.5 to 1.0-1.1 | 0.39-0.62 to 0.21-0.40 |

## The ceiling refused 40 times what it saved

On a contended host, one `peak` run lost 17,000 operations as unrevealed and refused 672,000. I had blamed the slow recovery. The larger
cause was the start: the ceiling began at the unsettled work at the moment of a cut, which is about half of its peak if the previous batch
has just settled, and the fair limit then kept another quarter from large traders. It now starts at the least window that would have refused
nothing, and falls by more than 3% only if consecutive cuts are late. The change was not measured by itself on real processes. In the model, a
stall in every tenth batch refuses under 0.1%.

| Option | Why not |
|---|---|
| Postpone the close while reveals are still arriving | A large trader could trickle reveals and double its option for free |
| Postpone it while many of a gateway's members are unopened | One withholder would delay every quiet batch |
| Let a gateway say when its window starts | A trader may run a gateway |

## Overload of the faster matchers

Once one machine sustained over 500,000/s, 1,200,000 offered gave p99 2.6, 3.1 and 2.2 s on Zen 3. A trace of one gateway showed batches that
alternated between a cost of 1,000 and 165,000, and at the onset one of 214,000 that took 1.6 s: each slow cut raised the burst limit for the next.

These runs offered 1,100,000/s for 15 s to 26 vCPUs of the shared Zen 5 host, without AVX-512. The first two rows alternated, and so did the last two.

| Design | Settled, thousands/s | p99, s | Unrevealed, thousands |
|---|---|---|---|
| The ceiling bounds the window | 488, 435, 485 | 2.2, 1.9, 2.4 | 565, 626, 698 |
| It bounds the rate with leaky buckets, and a slow cut raises the burst limit by 6% at most (`f6237a7`) | 392, 361, 426 | 2.6, 2.4, 1.6 | 600, 583, 996 |
| **The window, with that burst limit** | 486, 460, 332 | 1.7, 1.5, 2.5 | 447, 887, 926 |
| That, and a window 20% smaller | 465, 313, 392 | 2.1, 1.8, 1.7 | 389, 490, 436 |

Pacing made the batches even, and I expected that to end the late reveals. It did not, and it settled 16% less. Engaging it on a standing queue too changed
nothing. The smaller window lost fewer reveals, but in the model a flood then took a third of the other large traders' orders. The gain of the chosen row is within this noise.

## What remains

Under overload, several percent of the acknowledged operations still end unrevealed, because the generators and gateways compete with the matchers
for the same cores. A credit that the gateway grants each connection was not tried.

After an outage, clients resend their backlog at once. A gateway's pending work is therefore limited to eight times its recent batches, or a third
of a full batch if that is more. The effect on real processes was not measured by itself.

## Isolation

Reading the limits as a hostile trader found three ways to fail other traders' orders. Each has a test.

- Incomplete frames could fill the shared input budget. An owner may now hold only as much as is still free.
- Unread output could push the total over its limit, which then closed any connection with a frame queued. Now only a connection whose write is stuck is closed.
- Cheap requests could keep the event loop busy. Each trader, and all anonymous clients together, now get an eighth of its time, by nominal costs.
