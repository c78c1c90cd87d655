# The matchers report their capacity

This replaces the rate law of [paced-window.md](paced-window.md), whose window, fair queue and shares remain. **The last commit with that law is 95ec6633.**

## Problem

A gateway inferred everything from the total delay of its own envelopes. That signal cannot say how much room there is, so the rate grew at most fourfold per settlement from 30,000 units/s (bug 1820).
Nor can it tell a queue from a slow network, so the law had trials, halvings and a usual rate, and still misjudged both ([1780](bug-1780-misjudged-base-delay.md), [1781](bug-1781-trial-of-a-base-delay.md)).

## Design

A matcher knows both quantities. Its cleared units divided by its busy time are its capacity, and the time from a cut's finalization to its result is its queue, without consensus, syncs or the ledger.
It sends each gateway that gateway's part of the capacity, and this work delay. As in RCP, the rate is the part times `1 + (target - delay) / 750 ms`.
The law has no phases and learns no base delay, so a wrong value lasts only until the next report. The window still bounds what a wrong estimate can cost, which [0.5.0's estimate](flow-control.md) lacked.

| Alternative, not built | Why |
|---|---|
| The wait at each serial stage alone | It is zero below the capacity, so it does not say how large a step may be |
| Certified totals per batch | They separate a queue from a base delay only by regression over several loads |
| BBR's minimum delay | It needs a common pause of all gateways to see a higher base delay |
| One share for all gateways, computed by the matchers | It needs work per envelope on the most loaded nodes |

## Attempts

"Model" is the package's test model. "Local" is one run on four shared CPUs, which only explores. Commit 417a433a has the first version, with its constants in the variable `FV`.

| Counterexample | Change |
|---|---|
| Local: after subtracting a utilization of 10% as the fixed cost, the estimate was 10 times the capacity. An empty batch costs only 2 to 4 ms | Nothing is subtracted. Below 20% the capacity is at least a part of 400,000 units/s per CPU |
| Local: on shared CPUs the work delay stayed at 100 to 200 ms while the rest of the delay grew to 700 | The base delay counts, up to the target |
| Model: a pause of 6 s became the estimate, since sums of units and busy time were averaged. Recovery took 2 s | The quotients are averaged, and one batch weighs at most half |
| Model, twice the capacity: a share that fell to 0.6 of the rate at any long queue swung between 20 and 10,000. A gateway then lost the part that it did not use, and 0.2 to 0.4% of small traders' operations failed | The shares follow the queue's length. In 8 seeds with 200 ms batches that gave 0.06% by itself. From there, each alone: a queue target of 150 instead of 50 ms 0.01%, 18 instead of 9 ms per doubling 0.02%, an average over 1 s 0, and an equal part of 0.2 instead of 0.05 also 0 |
| Simulator: that queue target gave delays of 750 to 810 ms, against a bound of 700 | 75 ms, drained in 700 ms, and a target that is 28 ms lower: 600 to 690 ms in four seeds |
| Model: large traders kept a Credit with a tiny share for 2.6 s after the capacity had returned | The bundle period, which extends a Credit's validity, is at most 1 s instead of 2 |
| Model, overloads by signatures or by an expensive flood: 710 to 945 ms in 6 of 48 runs | A limited gateway saves a burst of only 50 ms: 2 of 48, one of them another bound. A geometric average of the capacity (4), a growth of at most threefold (4) and a correction time of 900 ms (6) did less |
| Model, a stage that reports nothing and has a quarter of the capacity: a bound from the forwarded rate oscillated between 0.4 and 2 s | The bound follows the settled rate, and the delay stays at 1.1 to 1.5 s. A gentler factor changed nothing, and a bound that only doubles in 400 ms failed orders after a pause |
| Simulator, 50 ms batches: in 5 of 30 new seeds a gateway was still limited 3 s after an overload. The clients' windows bound before their shares did, so they kept their backlog instead of refusing it. In 2 of 12 more runs the delay exceeded 700 ms | A client's window also covers 120 ms in the queue. All 60 seeds from 101 on then passed, at 480 to 650 ms |

### Envelopes that expired in the queue

At five times the capacity, 290,000 to 640,000 operations expired per run, and 5 to 7% of the cancels failed. The queues fell by about a third just when the onset's envelopes expired.
Market makers had signed up to 20,000 units each before they heard of a limit, and a fair share of 20 units/s never served those. Their cancels waited behind them. Refusing early would not help, since a client must wait for the expiry of what it has signed.

The queue now counts in seconds of share, and an envelope keeps the share with which it arrived. In the model, 43 to 72 envelopes had expired at four and ten times the capacity, and now none does.
Without a bound on that share, 64 flooders on slow matchers failed 1.3% of small traders' operations, so it is at most an eighth of the rate.

## Real processes

One 32-vCPU machine, with the nodes on 20 CPUs and the generators on 12, eight gateways, escrow and the mix of `surges.json`. The load starts at 250,000/s from idle, and returns to that after each overload of 7 or 8 s.
*Wait* is the time that the vCPUs waited for their host. *Failed* is the percentage of all operations / small traders' operations / cancels. No run that reported had a violation.
The capacity was not measured by itself; it is about 700,000/s with 50 ms batches and 900,000/s with 200 ms. At 4,000,000/s the generators use 10 to 11 of their 12 CPUs, which adds to the latency.

The final code, on a quiet host except for the first row. **These runs do not alternate with a baseline.**

| Batches; wait, s; seed | p99 of the first 3 s, ms | 1,600,000/s: settled, 1,000/s | Failed | Small traders' p99, ms | 4,000,000/s: settled | Failed | Longest gap, ms | Expired, whole run | 3 to 5 s later: failed, %; p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 50 ms; 47; 9380 | 106 | 465 | 68 / 11 / 0.07 | 2,670 | 491 | 83 / 49 / 1.4 | 292 | 198,602 | 3.2; 573 |
| 50 ms; 2; 2529 | 99 | 704 | 50 / 1.1 / 0 | 1,183 | 725 | 79 / 38 / 0 | 241 | 0 | 0; 112 |
| 200 ms; 3; 7408 | 274 | 942 | 37 / 0.10 / 0 | 1,062 | 926 | 74 / 29 / 0.46 | 583 | 36,081 | 0; 279 |
| 200 ms; 5; 1412 | 271 | 879 | 42 / 0.33 / 0 | 1,198 | 928 | 74 / 29 / 0.08 | 725 | 25,852 | 0; 323 |
| Three sites; 2; 2807 | 396 | 809 | 43 / 0.09 / 0 | 1,171 | | | 454 | 0 | 0; 405 |

On three sites, a step to 500,000/s failed nothing, at a p99 of 458 ms. The previous law had a p99 of [703 to 956 ms](comparison-after-the-paced-window.md) in the first 3 s at 200,000/s with 200 ms batches, on another host.

The only alternating comparison met a starved host, where even 250,000/s was an overload. It has 50 ms batches, and lacks the longer window of the clients. The first run of 95ec6633 timed out, with a wait of 1,086 s.

| Commit; wait, s | Failed in the first 3 s, % | 1,200,000/s: settled | Failed | 4,000,000/s: settled | Failed | Expired | Failed 5 to 7 s later, % |
|---|---|---|---|---|---|---|---|
| 224ab138; 592 | 28 | 55 | 88 / 57 / 10 | 75 | 97 / 89 / 9.6 | 416,394 | 31 |
| 95ec6633; 725 | 68 | 48 | 90 / 65 / 21 | 100 | 95 / 83 / 9.1 | 702,631 | 60 |
| 224ab138; 441 | 0 | 249 | 71 / 12 / 0.04 | 419 | 87 / 53 / 0.08 | 8,258 | 0 |
| 95ec6633; 437 | 38 | 132 | 77 / 29 / 6.4 | 272 | 87 / 53 / 1.3 | 239,518 | 61 |
| 224ab138; 423 | 25 | 174 | 76 / 27 / 0.4 | 277 | 90 / 63 / 2.2 | 182,334 | 0 |

In five earlier runs of 417a433a on a quiet host, one per variant, 650,000 to 760,000/s of 4,000,000 settled with 50 ms batches, and 780,000 to 850,000/s with 200 ms. Targets of 0.6 to 1 times the default showed no clear difference.
A sixth, with a wait of 66 s, settled 443,000/s. With 1,200,000/s no small trader failed in the five, at a p99 of 710 to 850 ms in four. Halving the envelopes' part of the rate raised that p99 to 1,179 ms.

## The targets

| Target | Outcome |
|---|---|
| Twice the capacity: 90% settles, and 0.1% of cancels fail | Met on a quiet host, against the estimated capacity |
| Twice the capacity: 0.1% of small traders' operations fail, at a p99 of 1 s | Met at about 1.3 and 1.7 times by 417a433a, and at twice in the model, in 11 of 12 seeds. **Missed** at about 1.8 to 2.3 times: 0.09 to 1.1%, at 1.06 to 1.2 s. Probably the most active small traders exceed the fair share; that was not traced. Bundling adds 200 to 500 ms |
| Ten times: throughput, cancels, fairness, RSS | Met at 4.3 to 5.7 times, the most that the generators offer, and at ten times in the model and the simulator. RSS grew by at most 14% |
| No gap above the interval plus 500 ms | Met in three of four runs. The other had 725 ms with 200 ms batches. The likely cause is the onset's first batch, which holds a saved burst and an interval of the rate |
| Nothing fails 2 or 3 s after an overload, and p99 is within 20% | Met on a quiet host. The streams' lag was not measured |
| One trader's flood | Met for the growing and changing floods of 4 traders, and the cancel flood of 64, in one shortened `peak_order_floods`: none failed, at a p99 of 316 to 334 ms. **Missed** for the changing flood of 64: 3.4% failed, none of a small trader, whose p99 was 928 ms. Their units cost more than the estimate assumes, and the market makers get the same share as each flooder |
| Starved matchers | The longest gap on the starved host was 329 ms. The independent check's `overload` and `overload-control` pass, with all matchers on one CPU. A throttle to 8% was [run later](overload-rows-on-processes.md) |
| Nothing fails 2 s after an outage | Met in the simulator. **Missed** on separate machines at 74fe5829: after a power loss of every node at 1,000,000/s, settlement resumed after 6.3 s and failures lasted about 11 s. The cause is [bug 1841](bug-1841-offline-backlog.md) |
| The scripts of bugs 401 to 415 | All pass at 7d139d3e, except that the old client of 405 does not build. That of 406 needs a check that knows `admin_action` records, with which it passes |


## Limits

- **Only matchers report.** An overload of a link, a gateway or the ledger keeps a delay of 1.1 to 1.5 s in the model, where the previous law kept 0.75 s. At ten times that stage's capacity 4 to 6% of the cancels fail. The ledger [now reports](ledger-capacity.md) its computation too.
- **A slow network leaves about 80% of the capacity,** because its delay counts up to the target. From a base delay of 750 ms the rate stops growing.
- **The matchers' own windows still use the total delay,** and take about 7 s to adapt to one above 500 ms.
- **Rare traders are not limited by a share (bug 1840).** Each saves 16 units, and a share is at least 1 unit/s. Announcing a share of 0 while the queue is long was not built: traders that ignore it could keep all others refused.
- **A flood still raises the delay** by more than 60 ms (bug 502), for the reason in [its entry](bug-502-loosened-flow-tests.md).
- **The package did not shrink.** It has 1,013 lines, against 962 before and 864 in 0.5.0. The rate law fell from 57 lines to 20, and the window from 26 constants to 13, but the estimator and its message add 96.
