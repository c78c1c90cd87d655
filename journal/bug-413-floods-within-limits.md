# Bug 413: floods within the limits slow settlement (partly open)

**Found by** earlier tests with flooding nodes.

**Symptom, as the test shows it.** A flood through a gateway that limits nothing has 2,000 operations of another's small traders refused.

Matchers must divide their capacity between gateways.

## Small traders are no longer refused

The fix of [bug 406](bug-406-flood-refuses-small-traders.md) covers a surge through any gateway, so the test's small traders are not refused. It uses the real controller in a model in virtual time; no faulty gateway was run as a process.
Nothing limits that gateway, so the delay remains, and the other gateways' large traders are limited.

**Expected to fail:** the bound on the delay in `TestFloodThroughAnotherGatewayRefusesNoSmallTrader`.

## Attempt that failed

A matcher deferred a gateway's chunks, neither listing nor verifying them, once an earlier one had awaited its verification for a threshold, and then took them one at a time. That needs no estimate of the capacity.
It ran in the simulator, where signatures are the bottleneck. One gateway was patched to limit nobody, and got three times the capacity for 5 s. The delays are those of a small trader at the other gateway, for three seeds.

| Threshold | Median | Longest | `TestOverloadSettlesMostOfTheSustainedRateAndSparesTheSmallTrader`, whose bound is 700 ms |
|---|---|---|---|
| None, as now | 3.7 to 4.9 s | 9.0 to 9.2 s | Passes, at up to 525 ms in two seeds |
| 100 ms | 127 to 151 ms | 359 to 387 ms | Fails, at 1.66 s |
| 400 ms | 153 to 174 ms | 1.1 s | Fails for one of two seeds, at 1.28 s |
| 800 ms | 683 to 774 ms | 2.2 s | Passes unchanged in two seeds |

A threshold that isolates the flood also defers correct gateways in an ordinary overload, and lengthens their queue. At 800 ms it helps, but misses the expected failure's bound of 2 s.
That version was not run at the peak, where taking one chunk at a time would leave cores idle after a stall. By reading, it also bounds neither a burst within the threshold nor the work of clearing. It was withdrawn, and is the place to continue.

## Flooding matchers

**Reproduced** with `scripts/bench-on-one-core` and `peak_two_valid_flooding`, changed to 4,000 traders, 3,000 operations/s and a flood of 28 s. The host was busy, so the figures vary.
With 200,000 accounts instead of 2,000,000, nothing failed.

**Cause.** The limits let a matcher catch up: 48 messages per interval, where a current one sends up to 25, and every stored chunk's bytes once. A receiver cannot tell whether its peer needs that.
`TestFloodingMatcherCausesNoMoreWorkThanACurrentOne` counts both with the real limits in virtual time, and is expected to fail.

### Attempt that failed

The limits were lowered until that test passed: 25 messages and 64 KiB per interval, and an eighth of the present shares for serving chunks and vectors.

| Limits | Flood | p99, ms | Operations failed | Reads failed |
|---|---|---|---|---|
| As now | None | 559 | 0 | 0 |
| As now | Two matchers | 11,010 and 3,289 | 7.5% and 0.001% | 39% and 0.75% |
| Lowered | Two matchers | 2,470 and 3,301 | 0 | 0 and 0.05% |

The delay stayed at seconds. The correct matchers used 0.49 and 0.51 of the core, against 0.52 and 0.53.
The cost was large. At 20,000 operations/s on four cores, two correct matchers that had been down for 15 s were back in service after 42 and 47 s, instead of 2.8 s (one run each).
The load had ended by then, so they may never catch up under load, and the network tolerates no further fault meanwhile. That is worse than the flood, so the limits are unchanged.
[Pacing](flooding-matchers.md#what-fills-the-core) had failed earlier.
