# A paced window behind a fair queue

This replaces the controller of [flow-control.md](flow-control.md). **The last commit with that controller is 7473bc14.**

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
| An order of an idle trader would be signed into any outage, and execute when that ends | The stall rule stays: orders are refused after 1.6 s without a settlement |
| A weight of 128 for cancels would give one cancel flood 128 shares | The weight gives one trader at most 1/32 of the rate |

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

## Limits

- **A window must fill before it binds.** After a light load the rate is up to four times the load, so the first batches of a surge take 450 to 750 ms in the model.
- **A flood raises the delay to the target,** because the delay is the only signal. The old bound of 60 ms more (bug 502) cannot be met by any controller that lets a flood fill the capacity: a batch's delay includes its clearing time.
- **A step from idle needs about a second** at 200 ms batches, since each raise takes one settlement.
- **Matchers that clear less than about a quarter of the gateways' initial rates** (30,000 units/s each) take longer than the stall timeout for the first windows of a flood through all gateways. In the model, at 10,000 units/s behind four gateways, 5.5% of small traders' operations failed.
- **0.1% of failures at ten times the capacity is impossible.** Small traders send 28% of the load, and so exceed the capacity by themselves from 3.6 times.
