# Bug 1760: an SDK refuses most of a burst on an idle network (open)

**Reproduction.** Start a network with escrow and default limits. From one TypeScript client, call `execute` with one order 50,000 times in one loop, and then await the results.
A second trader sends ten operations a second. Every status matched the trader's history.

All processes shared four cores with a second network, on a loaded machine. The two commits alternated, three bursts at a time.

| Preset | Orders refused with the [paced window](paced-window.md), 2cc040af | With the previous controller, 580ba199 |
|---|---|---|
| `single-site` | 0, 0, 22,528 | 0, 0, 0 |
| `low-latency` | 41,984, 29,520, 0, 43,856, 0, 37,888 | 2,896 (for `quota_slots`, after 5 s), 0, 0, 0, 0, 0 |
| `low-latency`, with `holdsDuringOverload` | 0, 0, 0, 0 | No such option |

The Go SDK refused 14,853 orders in one of five such bursts, under the same conditions. It has not been tried on an idle machine.

**Cause,** from reading `queue.ts`. The loop alone took 0.9 to 1.2 s, and the default quota admits only 8,192 slots per batch. So every bundle is soon older than the hold timeout of one second.
The first moment without credit then refuses all of them, although the gateway would have granted more in the next batch.

**Not tried.** Counting the timeout from when the queue began to lack credit, instead of from the submission. That would let orders grow older in a real overload, so it needs the overload scenarios.

There is no test. The manual recommends `HoldsDuringOverload` for bursts.
