# Bug 955: the outage refusal also refuses a cancel that shares an envelope with orders

**Found by** an independent review of the fix of bug 780, and confirmed by a unit test of the Go SDK. The TypeScript SDK has the same rule.

**Symptom.** A trader has used its credit, and no gateway renews it for 8 intervals. A held cancel is then refused as overloaded along with the orders of its envelope. Nothing was sent, and a repeated cancel is accepted.

**Cause.** The queue appends a cancel to the last unsealed envelope, and refuses whole envelopes unless they hold only cancels. An overload's refusal does the same.

**Open.** No fix was built. Three were considered:

- Sparing every envelope with a cancel undoes the refusal of held orders for any trader that cancels often.
- Giving cancels their own envelopes costs 3 units for each change between orders and cancels, while credit is short.
- Refusing only the orders is right. It needs an outcome per submission of a shared envelope, which `Enqueue` and the TypeScript bundles lack.

**Test.** `TestOutageDoesNotRefuseACancelThatSharesAnEnvelopeWithOrders` is expected to fail.
