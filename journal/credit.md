# Credit

[flow-control.md](flow-control.md) has replaced both designs on this page.

## Problem

The [limiter](backpressure.md) combined a window, a burst limit, a ceiling and a saturation detector. The last two reacted only to late reveals, which escrow
does not have. Clients learned of an overload only by being refused, after signing. In its model, small traders that asked for 62% of the capacity got 83% of their orders through.

## Design

One budget per gateway is divided max-min fairly, and the resulting level is sent to clients inside messages that they get anyway. In the model the small
traders now get 99.5%. That model charges each envelope its true cost, whereas a real envelope's 3 units are an estimate from the rates with and without bundling.

Matchers advertise only what clearing can take, which misses signatures, disks and a shared machine's cores. So the advertisement only caps a surge, and the
delay until settlement decides whether there is an overload. The ledger needs no message: its watermark is part of that delay.

The ceiling, the saturation detector, the burst limit and the SDK's backoff are deleted. The gateway's code did not shrink: it grew from about 340 to about 690 lines.

## Comparison

The `overload` mix with trader reveals, on a 32-vCPU AMD EPYC without AVX-512. The seven matchers shared four vCPUs (`taskset`), so that the generators were not starved.
They then just fail to sustain 80,000 operations/s at p99 500 ms. Each figure covers the last 5 s of an 8 s overload. The first two rows alternated. The third ran ten minutes
later, and its first run had a heavily contended host. The later commits also have other changes to clearing and the SDK.

| Design | 340,000/s offered: settled, thousands/s | p99, s | Small traders refused | 680,000/s: settled | p99, s |
|---|---|---|---|---|---|
| The limiter (`8046976`) | 78, 105, 106 | 2.2, 2.1, 1.9 | 56%, 46%, 50% | 76, 95, 97 | 1.7, 1.8, 1.9 |
| A level alone (`2f89901`) | 54, 49, 49 | 3.4, 3.0, 2.5 | 62%, 48%, 44% | 37, 35, 47 | 2.6, 3.3, 3.6 |
| **A level and a shared limit** (`07fbce8`) | 36, 101, 123 | 1.4, 1.1, 0.9 | 80%, 41%, 29% | 49, 52, 126 | 0.9, 2.3, 1.5 |

Credit was kept for its latency at the lower rate and its fairness in the model. These runs show no gain in throughput.

## Wrong guesses

- **A level alone.** I expected clients to bundle under a low level. But 40,000 traders outnumber the envelopes that the budget allows, so each sent a single operation whenever it was
  idle. No level limited them, the market makers got nothing, and each signature carried one operation. The limiter had failed in the same way. Light traders now share two thirds of
  the budget, and beyond that are refused although they are below the level.
- **A proven rate is safe.** Delay without a surge counts as a fault, so that a gap refuses nothing. A trader could therefore prove a rate with cheap operations and keep it with expensive
  ones: in the model the queue grew without bound. A growing queue now disproves the rate.
- **Throughput estimates the capacity.** While batches are limited, it only confirms the limit. Scaling the last batch by its delay ended that, and caused the oscillation below.
- **The level predicts the traffic.** Saturated traders use less than it, and the model ran at 79% of its capacity. With a gain that corrects the prediction, and a slightly longer target queue, it ran at 99%.
  The gain was later deleted: with the backlog correction, the model stays above 99% without it.

## Oscillation

A trace of the budget showed a cycle of 3 s between 4,000 and 20,000 units, at a capacity of about 8,000. Signatures are checked as chunks arrive, so they add no delay until
they saturate. A short delay therefore tripled the budget, and the queue showed three batches later. The budget now follows the delay that the unsettled units predict, which
responds within half a batch, and a batch without a queue raises the estimate by only a quarter.

Seven matchers shared one vCPU of a busy host (load average up to 85), so the capacity itself varied about threefold. One gateway was offered 20,000 operations/s with one signature
each, about 2.5 times the capacity. Old and new alternated, and the figures cover the last 7 s of 10. The first new run still had the gain.

| Correction | Escrow: settled, thousands/s | p99, s | Trader reveals: settled | p99, s | Model: longest delay from 4 s after the onset |
|---|---|---|---|---|---|
| By the measured delay | 5.4, 6.4, 8.1 | 1.5, 2.0, 1.5 | 8.2 | 1.7 | 969 ms |
| **By the backlog** | 7.4, 7.5, 7.3 | 1.7, 1.5, 1.4 | 11.9 | 1.2 | Under 700 ms |

The differences between the real runs are within their noise, so the choice rests on the model. Three other changes did not help there. A level that grows by at most half per period
refused large traders below their share. So did a correction over two intervals instead of three. A target queue of 200 ms lowered the utilization to 87% when costs varied by half.

Two more defects were found by reading. One flooder could take the whole third that is kept for heavy traders, so small traders that asked for 80% of the capacity lost 16% of their orders.
Each heavy trader now claims at most a sixteenth, and they lose none. And a token bucket that several session loops charged earned the differences between their clock readings again and again.

## What remained

- Fairness and throughput conflict. At twice the reference rate, the small traders' signatures alone cost about the whole capacity. Strict max-min fairness would halve the settled operations.
- Cancels do not strictly go last, since a trader's reserve is only one more level. With escrow above, 8 to 22% of cancels failed, and 62 to 63% of all operations.
- A rate just above the capacity can count as proven. Its queue then looks like a fault until it reaches about 1 s: p99 was 2.0 s in one such run.
- The first batches of a surge are cut before any delay shows. In the first 3 s of the runs above, p99 was 1.1 to 4.6 s, and the limiter's 1.8 to 3.3 s. No run met the target of 700 ms.
- A ramp per trader would stop one flooder's first batches. It was not built, because the hot trader also rises fivefold between phases, and from nothing at a failover.
- With escrow, resending refused envelopes until their expiry gave p99 of 6 to 7 s in one run. The SDK now resends once, and reports an envelope that is refused twice as expired.

## Second design: ceilings and bundling

### Where the queue was

At 2,400,000/s, the acknowledgment's p99 was 6.5 s, but a gateway's own time from first chunk to acknowledgment was 0.8 s. I had expected the matchers. A trace of
each sender's lag showed the rest in the load generator, up to 5 s for the hot trader. A local refusal cost 40% of a sender's time, two senders waited for the locks of
hundreds of connections, and a heap that did not fit whole was not reserved, so the generator collected garbage twice a second. With those fixed, the lag is mostly under 0.3 s.

### Floods

Three clients that each rested 24,000 orders per batch raised the median time from cut to settlement from 41 to 150 ms. So they must get less than the hot trader's 13,000,
and no common level can do that. Each trader now has a ceiling, and a rise of the delay is blamed on whoever rose alone. Others' p99 in ms at 250,000/s, 5 s per flood, one run per row. None failed.

| Design, machine | `mass-cancel` | `dust` | `reject-flood` |
|---|---|---|---|
| A level alone (7c8cef5), 22 Zen 5 vCPUs | 879 | 673 | 849 |
| Ceilings, the same | 302 | 290 | 283 |
| Ceilings, 32 Zen 3 vCPUs | 294 | 325 | 310 |
| The same at b95fae1 | 288 | 314 | 288 |
| That with trader reveals | 302 | 300 | 300 |
| 7355079, a busy Zen 5 with 296 before the floods | 358 | 384 | 377 |
| The same with 291 before | 356 | 376 | 355 |
| Ceilings with trader reveals, Zen 5; the matchers were still faulting in their heaps during the first | 612 | 322 | 311 |

### Overload

Two batches per envelope resolve most of the conflict between fairness and throughput: at twice the sustained rate, operations per signature rise from 7.6 to 9.9.
Zen 3, escrow, 6 s per overload, one run per row, from two machines on which old and new alternated. The first overload follows 800,000/s, and the second 400,000/s.

| Offered | Design | Settled, 1,000/s | p99, ms | Small traders failed | Cancels failed | p99 in the first second afterwards; the next |
|---|---|---|---|---|---|---|
| 1,600,000/s | 5731059 | 923 | 3,830 | 0.4% | 17% | 2,691; 1,864 |
| | 5731059 | 837 | 4,051 | 0.5% | 21% | 3,629; 3,211 |
| | da18d4b | 1,218 | 775 | 2.2% | 0.1% | 507; 726, which includes the next onset |
| | b95fae1 | 1,215 | 989 | 4.2% | 0.04% | 517; 828, likewise |
| | b95fae1 | 1,329 | 912 | 2.1% | 0 | 513; 759, likewise |
| 3,200,000/s | 5731059 | 980 | 7,586 | 3.3% | 37% | 6,947; 5,947 |
| | 5731059 | 771 | 7,365 | 23% | 55% | 6,914; 6,103 |
| | da18d4b | 984 | 1,104 | 20% | 9.3% | 521; 319 |
| | b95fae1 | 1,130 | 1,249 | 14% | 6.7% | 534; 396 |
| | b95fae1 | 954 | 1,900 | 19% | 3.8% | 988; 616 |

The newer commits also have the generator's fixes. b95fae1 aims at a queue of 190 instead of 160 ms, which may explain its higher p99. A fivefold step to 800,000/s gave p99 393 and 383 ms, and one to 1,000,000/s 542 and 628 ms, with no refusal (5731059, da18d4b).
At b95fae1 the latter gave 423 ms, but refused 0.22%, probably when the hot trader's 49,000 held units ran out during a pause. The SDKs now hold 131,000.

### Attempts

Single runs on the shared Zen 5, whose capacity varied by half, unless stated.

| Attempt | Result | Kept |
|---|---|---|
| Scale each established rate by the light traders' growth | After a start from idle, the hot trader was blamed and held at 1,024 units for good: 24% failed | No. A general rise establishes every rate |
| Cancels overdraw the one bucket | The debt refused 54% in the second after an overload, and 16% in the next. With a reserve: 7% and none | No |
| An overload starts after three limited batches, with a smaller window while busy | p99 715 to 735 ms at twice the rate, but Zen 3 refused 7% of 1,000,000/s, which it sustains | No |
| No early limit at all | The cut itself took 2 s, during which no Credit reached anyone: p99 5.3 s at four times the rate | No |
| Pause a surge before its cut, by a message | The next probe's reply lifted the pause: a batch of 1,376,000 units, p99 3.4 s | No |
| The same as a state of the Grant | At most 526,000 units, p99 1.3 to 1.6 s | Yes |
| A lowest level of 4 | Small traders' operations alone then fill the capacity, and the gateway refused 725,000 signed ones. With a level of 1 and the pause: 7,000 to 40,000 | No |
| An envelope costs 6 units | The budget overshot whenever bundles replaced small envelopes | No |
| Raise the budget faster after short batches | Zen 3 overshot to 470,000 units, at a capacity of about 330,000 | No |
| A lower target while two batches are bundled | Not measured by itself; the model used only 84% of its capacity | No |
| A matcher heap of 2.4 instead of 1.6 GB | The onset was no better, and the start was slower | No |
| The level at most triples per batch | In the model, the longest delay under a load of signatures fell from 735 ms to under 700 | Yes |

The bound by the clearing capacity while busy, and the convergence of the gateways' budgets, were not measured by themselves.

### Fees

A gateway attests no miss while the matchers' CPUs are 85% busy with large batches, or an overload makes batches late. At first any limiting level sufficed, with which one trader
could have made withholding free. With 5% withheld, 250,000/s and then 1,400,000/s charged 167,000 and 34,000 units, none of them to an honest trader (one run).

### What remains

- An onset leaves a backlog of two or three batches. It causes the p99 above 700 ms, and while it drains small traders and some cancels are refused.
- If traders that send too rarely to bundle exceed the capacity, the gateway refuses their signed envelopes, and the large traders get almost nothing.
- A flood that grows slowly, or that starts with a general rise, becomes established. A trader that honestly rises alone is limited like a flood.
- A slow batch right after a step in load looks like an overload. One start from idle to 250,000/s on a busy host refused 1%.
- The code grew again, to about 900 lines.
