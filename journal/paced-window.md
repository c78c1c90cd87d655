# A paced window behind a fair queue

[reported-capacity.md](reported-capacity.md) has replaced the law of the rate. This replaces the controller of [flow-control.md](flow-control.md). **The last commit with that controller is 95f36a8c.**

## Problem

The old controller estimated the capacity from the nodes' utilization reports, and a share of that estimate was the only defence: gateways forwarded everything within it.
A surge was cut whole (bug 406), a restarted gateway accepted every backlog (bug 780), and with 50 ms batches it refused 4% at 500,000/s while the matchers were 46% idle.

## Design

A gateway forwards at a rate, with a bound on its unsettled units, and adjusts that rate from the delay of its own settled envelopes. The excess waits in a start-time fair queue.
The share only moves that waiting into the clients, where nothing is signed yet, so a wrong share costs latency or throughput but cannot flood the matchers. No node reports its load.

The starting point came from a discrete model. It had a share from the speed of the queue's virtual time, a square-root factor in both directions, and no stall rule.
The table lists what was changed, in order. "Model" is the package's test model: real controllers, imitated clients, and one server. Most figures are from one seed, so they only explore.

| Counterexample | Change |
|---|---|
| Model, two of seven leaders 250 ms slow, twice the capacity, 50 ms batches: 41% settled at 34% utilization | Batches must stay late before the rate falls: 96 to 106% |
| Model, the network becomes 600 ms slower: the rate fell to its minimum before the target adapted, and 3% of the capacity settled for 5 s | The target adapts once halving the rate leaves the delay unchanged |
| Model, one flood: others' p99 was 420 to 645 ms at 50 ms, and gateways without the flood bundled for up to 490 ms | The window uses the lowered target too (225 to 250 ms), and a gateway keeps 1.25 times its usual rate for the first 3 s of a lateness |
| Processes: a small batch right after a large one showed a delay of 0, and the rate rose from 29,000 to 109,000 | A raise uses the delay of the batch's last envelope, and is bounded by the time since the last decrease |
| Processes: the speed of the virtual time swung between 12 and 140,000 units/s, with the window's bursts | The share comes from the arrivals, by water-filling |
| Model: bundles arrive in waves, so one period took the share from 20,000 to 20 | The load at each power of two is averaged over about three periods |
| 32 vCPUs, 2,000,000/s, 200 ms: 345,000/s settled, against 695,000/s with the old controller. About 4,400 of each gateway's 5,000 traders were queued, at a bundle period of only 100 ms | The period counts the traders of the last second and those in the queue. A client that waits for credit adds to one envelope, where it had opened one every 250 ms |
| Model, twice the capacity: the hot trader's gateway reached a share of 50,000 while the others had 10 | The target falls by 9 ms per doubling of the largest trader's rate, also below 1,000 units/s |
| Simulator: signed envelopes took up to 1.3 s, against a bound of 700 ms | The share grows by at most the factor that fills the window, and adds up to 0.6 of the rate while the queue is long: 524 to 567 ms |
| Simulator, after slow links or a restart: the rate stayed low for 2 s at a delay near 0, in 3 of 36 seeds | A delay far below the target overrides that bound, up to four times the usual rate or 60,000: 0 of 24. With the square root of that factor 1 of 24 failed, but the model oscillated less |
| An order of an idle trader would be signed into any outage, and execute when that ends | The stall rule stays: orders are refused after 1.6 s without a settlement |
| A weight of 128 for cancels would give one cancel flood 128 shares | The weight gives one trader at most 1/32 of the rate |

## On real processes

One 32-vCPU machine, the generators on 10 of them, the mix of `surges.json` with escrow and eight gateways: 250,000/s, then 8 s at 1,100,000/s, 4 s of rest, and 6 s at 3,500,000/s.
The old controller is 95f36a8c and the new one 6fbf3732. **Each row is one run,** in turn and with its own seed. The host took 108, 38, 10 and 1 CPU-seconds from them, so the first is understated.
The capacity was not measured. Earlier runs suggest about 400,000/s with 50 ms batches and 700,000/s with 200 ms.

| Batches | Controller | 1,100,000/s, last 5 s: settled | Small traders: failed; p99 | Cancels failed | Failed 2 to 4 s later | 3,500,000/s: settled | Small traders failed | Cancels failed | Failed 3 to 5 s later |
|---|---|---|---|---|---|---|---|---|---|
| 50 ms | Old | 143,000/s | 50%; 929 ms | 73% | 0 | 165,000/s | 84% | 90% | 48% |
| 50 ms | New | 565,000/s | 0.1%; 1,022 ms | 0 | 0 | 265,000/s | 54% | 25% | 66% |
| 200 ms | Old | 764,000/s | 0; 748 ms | 5.1% | 0 | 518,000/s | 23% | 71% | 63% |
| 200 ms | New | 893,000/s | 0; 770 ms | 0 | 0 | 746,000/s | 19% | 2.8% | 0 |

**The last overload still collapses with 50 ms batches.** The traces show this sequence:

1. While the previous overload drained, one fast batch raised a gateway's rate from 152,000 to 401,000, seven times its usual load. That window then took up to 1 s.
2. In the first 0.5 s, small traders signed about 50 units each, which is 250,000 per gateway.
3. The delay stayed near 700 ms for 2.5 s while the rate fell to a tenth. The matchers' own windows defer chunks from a delay of 500 ms, which may explain it. That was not traced.
4. The queue then outlasted its envelopes, 1.1 million operations expired, and the delay stayed at 300 to 470 ms at almost no load, probably from the clients' checks of those expiries. The rate fell to its minimum.

Since then a fast batch soon after a decrease raises the rate only to four times the usual load, and bundling stays on while the share is low. Neither has been run on that machine.
Not built: serving envelopes that were signed before the limit ahead of the fair order, so that none expires.

## A queue taken for a base delay (bug 1780)

With several gateways, one halving barely shortens a long queue, so a gateway adopted it as its base delay, and the others followed. Now a delay above 700 ms needs two halvings, and each decrease halves the base delay.
In the model, small traders' failures 7 to 12 s after a sixfold rise of a flood's cost fell from 15.7% to 0.11%, and four times the capacity keeps a short queue. One test of the bug still sees 850 ms, against a bound of 700.
A threshold of 500 ms cost the hot trader 38 to 43% on a slow network. This change has not been run on real processes.

A [trial](bug-1781-trial-of-a-base-delay.md) has since replaced the single halving, and the limits below for a sixfold cost and for slow leaders no longer show in seeds 0 to 2.

## Not kept

| Attempt | Result |
|---|---|
| A bundle period as the fixed point of the measured envelope rate | Clients that wait for credit send few envelopes, so the period stayed at 100 ms when it was needed most |
| A period of at least 12 units over the share | Each dip of the share became a period of up to 2 s. Model: small traders still failed 3 s after an overload |
| A period that decays by 5% per Grant | With the former, p99 of small traders at twice the capacity rose to 1.5 to 1.9 s |
| Smaller decreases at gateways with small shares | Model, four times the capacity: delays of 1.3 to 2.3 s |
| Raising a limited gateway's rate from 1.5 times its use | No gain in fairness, and floods took 560 to 595 ms instead of 515 to 585 |
| A target that scales `view_timeout_ms` with the largest trader | Not run: between distant sites it would fall below the network's delay |
| A tolerance of 10% instead of 25% for an unchanged delay, or two halvings | Model, slow network: the hot trader lost 47 to 60%, and 11 to 16%, of 10 s of orders instead of none |
| A base delay that also decays while the gateway is limited, a cap of 1.2 s on it, a factor of 1.5, or adopting a delay near the target | None fixed a test of bugs 1780 or 1781. Traces: the rule for an unchanged delay fires after one halving, while the queue still drains (1780), and the lowered target alone throttles at a delay below the default one (1781) |

## Limits

- **A window must fill before it binds.** After a light load the rate is up to four times the load, so the first batches of a surge take 450 to 750 ms in the model.
- **A flood raises the delay to the target,** because the delay is the only signal. The old bound of 60 ms more (bug 502) cannot be met by any controller that lets a flood fill the capacity: a batch's delay includes its clearing time.
- **A flood whose cost per unit rises sixfold** makes its window outlast the stall timeout. In the model, up to 1.1% of small traders' operations failed in a second, and 0.1% 7 to 12 s later.
- **Slow leaders during an overload** fail small traders. In the model, with 50 ms batches, two leaders that add 100 ms and twice the capacity, 0.2 to 3.9% of their operations failed.
- **An overload by signatures** reaches a delay of 765 ms with 200 ms batches, against a bound of 700 ms. This and the two cases above are expected failures of bug 502 in `overload_test.go`.
- **The model's tests hold their bounds for seed 0.** Other seeds miss some by up to 10%, and a pause of a second fails 5% of the hot trader's orders in two of three seeds.
- **A step from idle needs about a second** at 200 ms batches, since each raise takes one settlement.
- **Matchers that clear less than about a quarter of the gateways' initial rates** (30,000 units/s each) take longer than the stall timeout for the first windows of a flood through all gateways. In the model, at 10,000 units/s behind four gateways, 5.5% of small traders' operations failed.
- **0.1% of failures at ten times the capacity is impossible.** Small traders send 28% of the load, and so exceed the capacity by themselves from 3.6 times.
