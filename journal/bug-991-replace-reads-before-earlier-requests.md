# Bug 991: a replace reads before earlier requests settle

An independent test of the REST bridge found it. A replace 30 ms after an order got `unknown_order`, or removed the order's expiry.

Cause: the replace reads the settled order, and the sequencer orders only its submission.

Fix: a replace repeats its target's account, market, side and expiry, which only a placement of that ID can change. The sequencer keeps each placement until its envelope is final,
also after a timeout. If the settled order and those placements agree, the replace uses their terms at once. Otherwise it waits for their outcomes and reads again. Bundles use the same code.

Rejected: always waiting for earlier requests on the ID. Later orders follow the replace, so the bridge would send one pair of an order and its replace per settlement.

Cost: a replace of an ID that an unsettled request reuses with other terms delays the later orders until that request has settled. A replace of a closed order takes two queries.
Requests through another bridge, or through an earlier process, are not ordered.

Result: the tester's script went from 3 of 3 `unknown_order` and 3 lost expiries to none. Of 4,485 orders with a replace 50 ms later, while each gateway was killed and restarted, all had the expected price and kept their expiry.

Tests: `TestServerKeepsTheArrivalOrder`, through HTTP, and `TestReplaceWaitsOnlyForAPlacementWithOtherTerms`.
