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
| Simulator, 50 ms batches: in 5 of 30 new seeds a gateway was still limited 3 s after an overload. The clients' windows bound before their shares did, so they kept their backlog instead of refusing it. In 2 of 12 more runs the delay exceeded 700 ms | A client's window also covers 120 ms in the queue. SIMRESULT |

### Envelopes that expired in the queue

At five times the capacity, 290,000 to 640,000 operations expired per run, and 5 to 7% of the cancels failed. The queues fell by about a third just when the onset's envelopes expired.
Market makers had signed up to 20,000 units each before they heard of a limit, and a fair share of 20 units/s never served those. Their cancels waited behind them. Refusing early would not help, since a client must wait for the expiry of what it has signed.

The queue now counts in seconds of share, and an envelope keeps the share with which it arrived. In the model, 43 to 72 envelopes had expired at four and ten times the capacity, and now none does.
Without a bound on that share, 64 flooders on slow matchers failed 1.3% of small traders' operations, so it is at most an eighth of the rate.

RESULTS

## Limits

- **Only matchers report.** An overload of a link, a gateway or the ledger keeps a delay of 1.1 to 1.5 s in the model, where the previous law kept 0.75 s. At ten times that stage's capacity 4 to 6% of the cancels fail. The ledger has the same meter, so it could report too.
- **A slow network leaves about 80% of the capacity,** because its delay counts up to the target. From a base delay of 750 ms the rate stops growing.
- **The matchers' own windows still use the total delay,** and take about 7 s to adapt to one above 500 ms.
- **Rare traders are not limited by a share (bug 1840).** Each saves 16 units, and a share is at least 1 unit/s. Announcing a share of 0 while the queue is long was not built: traders that ignore it could keep all others refused.
- **A flood still raises the delay** by more than 60 ms (bug 502), for the reason in [its entry](bug-502-loosened-flow-tests.md).
- **The package did not shrink.** It has 1,012 lines, against 962 before and 864 in 0.5.0. The rate law fell from about 110 lines and 21 constants to 25 and 10, but the estimator and its message add 96.
