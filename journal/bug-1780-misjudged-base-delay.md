# Bugs 1780 and 1781: the paced window misjudges a delay that the load does not cause

**Fixed** by [the matchers' reports](reported-capacity.md); every test below is strict.

**Found by** running the previous controller's model tests against the [paced window](paced-window.md). Its commit had deleted them, or replaced them with milder scenarios.
All figures are from the model, with 200 ms batches and one seed. The previous controller's model had one gateway, and it passed each scenario there. Neither bug was reproduced on processes.

| Scenario | One gateway | Four gateways |
|---|---|---|
| One flooder's cost per operation rises 25 times | Passes | The delay is 4.3 s, and 49% of small traders' operations fail. A minute later it is still 4.3 s, with 21% |
| Four times the capacity, half of it from small traders | Passes | A delay of 3.4 s |
| 150 ms more delay at two thirds of the capacity, as the hot trader changes its gateway | It loses 91% after 15 s, at a utilization of 33% | 90%, at 38% |
| 350 ms more delay after an outage, at 18% of the capacity | A utilization of 1% for 13 s | 2 to 7% for 13 s |

**Cause of 1780.** A gateway concludes that the load does not cause a delay once half its rate has left that delay unchanged. The same happens if the other gateways keep the queue full.
Its `baseDelay` was then 1 to 3.9 s. That falls only to a measured delay, and an overload keeps the delay at the raised target.

**Cause of 1781.** The largest trader lowers its gateway's target by up to 63 ms, and the target adapts only to a delay of 1.25 times the unlowered one. Between the two, the rate falls until clearing is short enough.
A delay of about 1.25 times the target lowers the rate by only a few percent per round trip, so the adaptation comes late, at a rate near the minimum.

**Attempt that failed.** `baseDelay` decayed with a time constant of 3 s while the gateway was limited. The flood's delay then fell to 540 ms within 30 s. But with 350 ms more delay the utilization stayed at 1 to 3% to the end of the run.

**Since then** a [trial](bug-1781-trial-of-a-base-delay.md) has fixed both scenarios of 1781, whose tests are now strict.

**Not tried.** Only the load of all gateways can show whether a delay depends on it, so the cut notice would have to state each batch's units.

**Tests.** Expected failures in `scenario_test.go`: `TestFloodThatBecomesExpensiveEndsInAShortQueue` and `TestManySmallTradersKeepAShortQueue` for 1780, and `TestHotTraderKeepsItsRateAtAFailoverThatAddsDelay` and `TestDistanceLimitsNobodyAfterAnOutage` for 1781.
