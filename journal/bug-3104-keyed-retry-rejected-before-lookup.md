# Bug 3104: the keyed retry of a filled order or a paid transfer got 422

**Found by** an independent tester of 0.6.0.

**Symptom.** A market order's retry was priced above the key's `max_order_value`, got `not_authorized`, and turned the filled order's status to `rejected`. Retries of paid transfers got `limit_exceeded` above a batch's limit on operations.

**Cause.** Rules 5 make both checks before they look up the ID, and the bridge took any rejection for an unused key.

**Fix in the bridge, under rules 5.** It knows its key's scope. It sends an order outside it without a quantity, and within the scope, so the exchange can only answer `already_applied` or reject it. In the second case the reply is `not_authorized`.
A keyed transfer's `limit_exceeded` becomes 503. Under any rules, a trade-only key's keyed transfer gets 403, and so does a used key for an account outside the scope.

**Rejected.** A second submission after `not_authorized`: the first has already written the rejection that hides the order's status.

**Cost.** Under rules 5, a keyed transfer also gets 503 for the other causes of `limit_exceeded`. An unused key's order outside the scope has the status `rejected` with `invalid_quantity`. A program that sends unique orders through an SDK still gets the exchange's codes.

**Tests.** `TestScopeDoesNotHideAUsedKeyUnderRules5`, `TestBatchLimitDoesNotHideAUsedKeyUnderRules5`.
