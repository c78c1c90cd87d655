# Bug 955: the outage refusal also refuses a cancel that shares an envelope with orders

**Found by** an independent review of the fix of bug 780, and confirmed by a unit test of the Go SDK. The TypeScript SDK has the same rule.

**Symptom.** A trader has used its credit, and no gateway renews it for 8 intervals. A held cancel is then refused as overloaded along with the orders of its envelope. Nothing was sent, and a repeated cancel is accepted.

**Cause.** The queue appends a cancel to the last unsealed envelope, and refuses whole envelopes unless they hold only cancels. An overload's refusal does the same.

**Fix.** Both refusals keep the submissions that hold only cancels, at their position in the queue, so no order of operations changes. A submission with both kinds is never divided, and is refused.
In Go the envelope withdraws the others, a new envelope reports them to `OnEnvelope`, and their waits end at once (`clientcore/split.go`). In TypeScript the cancels move to a new bundle, and their promises follow.
The outage's refusal now covers the whole queue. It stopped at the first cancel that had to wait, behind which orders would have accumulated as in bug 780.

**Rejected.** Sparing every envelope with a cancel undoes the refusal of held orders for any trader that cancels often. Giving cancels their own envelopes costs 3 units for each change between orders and cancels, while credit is short.

**Cost.** A channel for each Go envelope with a `Submission`, and a list of its cancels' indexes. Throughput was not measured.

**Tests.** `clientcore/split_test.go`, `testCancelBesideRefusedOrder` in `client` on real processes, and the tests of the refusals in `credit.test.ts`.

## The delivery timeout

**Symptom.** The 5 s counted from an envelope's first operation and refused all of it, so a cancel that joined later was refused early, in both SDKs.

**Rejected.** Splitting the envelope at the timeout, and restarting from its first cancel. A second cancel that joined 4.9 s after the first would still be refused after 0.1 s, and so would a late order, which `HoldsDuringOverload` promises to hold.

**Fix.** An envelope that waits accepts operations only until it is 250 ms old, and its timeout counts from the last one. So each submission waits 5 to 5.25 s. The clock is read only while the queue has an obstacle.
An operation that joins before the first flush still counts from the envelope's first, which is earlier by at most the flush delay.

**Cost.** At most four more envelopes a second for a trader whose queue waits.

**Tests.** `TestEachSubmissionWaitsForItsOwnDeliveryTimeout`, and "each submission waits for its own delivery timeout" in `credit.test.ts`.
