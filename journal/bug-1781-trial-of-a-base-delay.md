# Bug 1781: a trial tells a base delay from a queue

[The matchers' reports](reported-capacity.md) have replaced the trial, and fixed what remained.

[The cause](bug-1780-misjudged-base-delay.md): the target adapted only after decreases of the rate, and never to a delay between the lowered target and 1.25 times the default one.
All figures are from the package's model, unless they name the simulator. Nothing was run on real processes.

## Mechanism

A lower rate is a poor experiment. It refuses orders while it runs, and the other gateways take the freed capacity, so the delay stays unchanged in both cases. Two other properties separate them:

1. **A queue grows until some gateway limits its load.** A delay that begins without a limit and stays within 10% of its minimum is therefore a base delay, or the queue of another gateway, which is limited and keeps its target.
2. **A queue follows the target, and a base delay does not.** So the gateway raises its target to 1.5 times that delay as a trial. If the delay reaches that target, the decrease halves the base delay, and no trial starts until a batch has been timely without a limit.

A gateway without a usual rate also multiplies its rate by up to four at the start of a trial, because a long delay leaves it few batches to find one.
The rule for an unchanged delay remains for delays above 700 ms and for limited gateways. It now always needs a quarter of the rate, and has lost its second threshold.

## Attempts

"Failover" is the hot trader's failed share in the 6 s after 150 ms more delay. "Outage" is that share 2 to 4 s after an outage with 350 ms more, where refusals of earlier orders can exceed 100%.
Ranges cover three seeds, and some later rows have only seed 0. In the named commits, `FLOW_VARIANT` selects the variant.

| Attempt | Commit | Failover | Outage | Cost |
|---|---|---|---|---|
| Before | c96ebd60 | 63 to 70% | 103% | |
| Adapt also to a delay near the target | c96ebd60 | 63 to 70% | 103% | |
| No lowered target | c96ebd60 | 0 to 49% | 103% | Nothing divides the capacity between gateways |
| The minimum delay of the last 1 to 2 s as the base delay | c96ebd60 | 0 to 18% | 39 to 45% | The minimum follows the queue: 1.1 to 1.2 s in an overload with 150 ms more |
| A trial at twice the delay, until the first decrease | c96ebd60 | 0 | 20 to 23% | |
| The same, with a growth by the whole headroom | c96ebd60 | 0 | 3 to 5% | Four other tests fail, with delays of up to 2.6 s |
| A trial at 1.5 times, with a growth by 2.5 or 3 | | 0 | Fails | |
| The same with a growth by 4 | | 0 | 0 | Limited gateways start trials during an overload: 1.8 to 3.5 s |
| A trial only after a timely batch without a limit, and a growth by 4 once | a7204425 | 0 | 0 | A false trial at the onset of an overload with slow leaders: 2.1 to 2.4% of small traders fail |
| The same, judged by the delay of the batch's last envelope | a7204425 | 0 | 103% | |
| A trial instead of the rule for an unchanged delay, also once the rate has fallen to a quarter | | 0 | 0 | A draining queue counts as steady: 1.9 s with many small traders |
| **The growth only without a usual rate** | a7204425 | 0 | 0 | Kept |

The constants were chosen on these scenarios. With seeds 0 to 2, four subtests of `overload_test.go` miss a bound, all of which missed it before, when there were five.
Two expected failures of bug 502 pass too and are now strict: slow leaders with 50 ms batches, and a flood whose cost rises sixfold. With the trial and a single halving they still failed.

Both tests of 1781 pass in seeds 0 to 4. In seeds 1 to 4, nine other subtests of `scenario_test.go` miss their bounds, with the same values as before: `TestRateFollowsARecoveryWithinTwoSeconds` in all four, and five delays of 705 to 740 ms.
In the simulator, from seed 101 on, nothing failed before or after: 20 runs of `TestOverloadSeeds`, 24 of the restart with a backlog, and 144 of the faults during an overload.

## What remains

An overload on a slow network discards the base delay, and the hot trader's gateway then stays limited, so it starts no trial. `TestDistanceLimitsNobodyAfterAnOverload` is the expected failure.

| 150 ms more, twice the capacity for 10 s | Before (three seeds) | After (four seeds) |
|---|---|---|
| Utilization and delay in the overload's last 5 s | 59 to 62%; 470 to 490 ms | 76 to 99%; 590 to 705 ms |
| Hot trader's failures 5 to 8 s later, at half the capacity | 44 to 49% | 0 to 55% |

A limited gateway cannot decide this alone: the others' queue and a base delay give it the same delays. The recommended design, not built, is to **state each batch's total units and whether any other gateway is limited in certified data.**
A queue needs another limited gateway, so one that is the only limited gateway can start a trial at any time, and judge it by its own load. That should also address bug 1780.
Common probes with an empty batch, as in BBR, were not run: by estimate each one pauses every trader for about 300 ms.
