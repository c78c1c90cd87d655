# Bug 1760: an SDK refuses most of a burst on an idle network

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

The TypeScript test "concurrent orders beyond the trader's quota are spread over batches" also failed that way on a loaded machine. No release has the bug.

**Fix.** In both SDKs the timeout counts from when the trader's bucket was last full with room in its window, if that is later than the call. A trader that is already shedding gets no such extension, so orders do not grow older in a lasting overload.
Refusing only while `Credit.limited` is set was not chosen: a burst queues at the gateway too, which sets it.

**Tests.** `TestTimeBeforeTheLackOfCreditIsNoWaitForCredit`, and "the time that a caller takes to queue a burst is no wait for credit". Both fail without the fix. The simulator's overload tests pass unchanged.

**Limit.** A burst that needs over a second of the gateway's share is still refused in part, unless the client holds during overload.
