# Bug 2060: an outage lowered a gateway's rate to an eighth

**Found by** [restoring](review-of-changed-tests.md) `TestOutageLowersTheRateAtMostByHalf`, which had been replaced together with the [rate law](reported-capacity.md). After an outage of a minute the rate was 4,000 units/s, where the test requires 15,000.

**Cause.** `window.recordDelay` takes any delay that no matcher reports for a queue, and from 750 ms bounds the rate by the settled one. After an outage that is almost zero.

**Fix.** The bound is at least half of the rate at the late batch's cut. All batches that an outage has delayed have about the same one, so together they halve the rate once. A lasting queue still halves it with each round trip.

**Cost,** in the model's overload of a stage that reports nothing, with seed 0. With 200 ms batches no figure changed. With 50 ms batches:

| Load | Longest delay at the onset, ms: before, after | Steady delay, ms | Failed cancels, % |
|---|---|---|---|
| 2 times the capacity | 1,180, 1,190 | 1,060, 1,080 | 0, 0 |
| 10 times | 1,490, 1,865 | 1,150, 1,115 | 4.0, 3.7 |

The gain was not measured on processes. Whether this caused the failures that followed the [real power loss](real-power-loss.md) is unknown.

**Test.** `TestOutageLowersTheRateAtMostByHalf`, with its former events and bounds.

## Second reading

The fix is correct for cuts that precede the end of the outage, and its test fails without it (4,000 instead of 15,000). It leaves two cases, both of which end with the first timely batch:

- **Envelopes from before the outage that are cut after it.** If each such cut follows the previous one's settlement, it has the lowered rate, and halves that again: 15,000, 7,500 and 4,000 in a unit experiment.
  That takes a backlog beyond the matchers' window for the gateway. It was not seen on processes, so it got no rule.
- **The matchers' own reports.** A pause in the middle of a batch can halve their capacity, and its work delay halves the rate again. The fix bounds only what the gateway concludes.
