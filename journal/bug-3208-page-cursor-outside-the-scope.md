# Bug 3208: a scoped key listed other accounts' order IDs

**Found by** an independent tester of 0.6.0.

**Symptom.** Pages of one open order were empty, and each `next_order_id` was another customer's order.

**Cause.** The gateway filtered after it had cut the page.

**Fix.** It reads on until it has the page and one more order in the scope.

**Cost.** A small page can scan all of the trader's open orders, and is charged for them.

**Open.** A trade-only key still gets the outcomes, rejections and closures of all accounts. It needs its own, and those records name no account. `TestTradeOnlyKeyGetsNoClosureOfAnotherAccount` is expected to fail.

**Test.** `TestPagesOfOpenOrdersNameNoOrderOutsideTheScope`.
