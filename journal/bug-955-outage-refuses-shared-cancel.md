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

**Still open.** The 5 s delivery timeout counts from an envelope's first operation and refuses all of it, so a cancel that joined later is refused early, also in TypeScript. No fix was tried.
`TestDeliveryTimeoutOfAnOrderSparesALaterCancelInItsEnvelope` is the expected failure.
