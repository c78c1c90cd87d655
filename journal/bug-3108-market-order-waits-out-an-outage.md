# Bug 3108: a market order waited out an outage, and then traded

**Found by** an independent tester of 0.6.0.

**Symptom.** TypeScript's `placeMarketOrder` filled 49 s after its call, when the gateways returned. `placeOrder` is refused after 5 s.

**Cause.** The read of the price had no deadline, and the queue's 5 s began after it.

**Fix.**

| Interface | Deadline |
|---|---|
| TypeScript | `buildMarketOrder` is refused after 5 s. If its read took over 250 ms, `placeMarketOrder` gets a bundle of its own whose timeout counts from the call |
| Go | `BuildMarketOrder` is refused after 5 s. No call both reads and submits |
| REST | The read of a market or the catalog ends 5 s after the request's body. A submission that follows one is withdrawn if it is unsent then. Before, only `timeout` (30 s) applied |
| CLI | Unchanged: `--timeout` is one deadline for connecting, reading and settling |

**Cost.** A read of the markets that takes over 5 s now fails the order.

**Tests.** `market-order-deadline.test.ts`, the delivery timeout in `queue.test.ts`, `TestMarketOrderDoesNotWaitOutAnOutage`, `TestQueriesCountAgainstTheDeliveryTimeout`, `TestSubmissionGetsTheRestOfTheDeliveryTimeout`.
