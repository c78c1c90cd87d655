# Bug 406: one trader's flood fails small traders' orders

**Found by** an independent test of overload, with `workloads/overload.json`.

**Symptom, as the test shows it.** A flood of ten times a slow exchange's capacity has 700 operations of small traders refused. A light load does not show the capacity, so the first batches are cut whole, and the stall applies to all.

A slow start for every surge needs measurements at peak load.

## Fix: a stall behind a surge limits the large traders first

**Cause.** The backlog bound took every stall for a fault, and refused everybody after 8 intervals. Until a cut arrived, the flood kept the open share: 260,000 units awaited one cut in a trace.

**Fix.** If an unsettled cut or the arrival rate exceeds 1.5 times the settled rate, the share is at most 64 from a backlog of 3, and the bound is five times as high. The steady state sends and decides the same as before.
Traces of real processes showed three further causes:

- The flood delayed the cut itself, which other gateways could not tell from a fault. Matchers now report the arrival rate while a cut is overdue. Gateways of 0.4.0 ignore that.
- Small chunks reached the bound of 480 first. From 240 on, they are sent twice per interval.
- The envelopes that waited behind the surge took five more cuts. The higher bound now lasts for ten.

**Wrong guess.** A restarted gateway took the resent backlog for a surge, and stayed limited for longer. It now needs four settled batches.

**Measured.** The `overload` scenario, with seven matchers on one CPU of a machine at load averages of 60 to 140, one run each: 1,011 of 20,109 envelopes of small traders failed before. With parts of the fix, 752, 572, 225, 142 and 56 failed, and with all of it none, at a backlog of up to 20. With trader reveals none failed either, at up to 25.
The checker was adapted to four CPUs and to envelopes that name their gateway. The peak workload was not run.

**Cost.** After a fault that follows a surge within ten cuts, small orders are accepted for 8 s instead of 1.6 s, and settle late. A surge whose batches are 600 ms late has its large traders' orders held.

**Left.** The first batches of a flood are still cut whole, so settlement still pauses, and beyond 8 s everybody is refused. A trader's cancels still count against its own share.

**Tests.** `surge_test.go` in `internal/protocol/flow`, `TestStallAfterASurgeRefusesOnlyItsSenderUntilTheRaisedBound`, `TestSurgeThatDelaysACutRefusesNoSmallTraderOfAnotherGateway`.
What is left has two expected failures in `known_flood_test.go`: `TestFloodFarAboveCapacityRefusesNoSmallTrader` and `TestCancelsLeaveTheTradersShareForItsOrders`.

## Attempt that failed

A slow start, so that a flood's first cut stays small: after a light load, a burst was limited from 8 times the estimated capacity (at least 16,384 units) instead of from the gateway's part of the ceiling.
A second version also refused what exceeded twice that. Both ran in the package's model.

| Refused operations | Present | Limit | Limit and refuse |
|---|---|---|---|
| Small traders', in `TestFloodFarAboveCapacityRefusesNoSmallTrader` | 6,000 | 2,400 | 0 |
| `TestNothingIsRefusedBelowCapacity` | 0 | 32,770 | 70,339 |
| `TestHotTraderKeepsItsRateAtAFailoverThatAddsDelay` | 0 | 135,936 | 811,904 |

A light load does not show the capacity, so a bound that is low enough for slow matchers refuses a step that fast ones would clear. Both were withdrawn. An operator who knows the capacity can set `quota_slots` or `gateway_batch_envelopes`.

### A reserve for cancels that takes nothing from orders

The gate got a second bucket for cancels. Each way of refilling it made `TestCancelsLeaveTheTradersShareForItsOrders` pass, so each was also measured over 100 batches,
with a share of 64 (the gate allows 80), 76 units of cancels per batch, and unlimited orders.

| The reserve is refilled | Orders accepted, units per batch | Cancels |
|---|---|---|
| As now, with one bucket | 3 | 76 |
| Before the orders' bucket | 3 | 76 |
| After it | 79 | 0 |
| At its own rate | 79 | 76 |

The first moves the refusal by one bucket, and the second refuses cancels before orders. The third doubles the share of any trader that marks envelopes as cancels, at the others' expense.
Cancels use capacity, so within one share either they or the orders must yield. All were withdrawn. The SDKs keep one bucket too, as the API specifies.

## Replaced by the paced window

The [paced window](paced-window.md) is the slow start that failed above. It refuses nothing below capacity, because the excess waits in a queue and in the clients while the rate grows. Surge detection is deleted.
`TestFloodFarAboveCapacityFailsNoSmallTrader` and `TestCancelsDoNotDelayTheTradersLaterOrder` replace the two expected failures. Cancel-only envelopes have a tag of their own in the fair queue.
