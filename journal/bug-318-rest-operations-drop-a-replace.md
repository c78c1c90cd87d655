# `/v1/operations` dropped a replace, and its resolution shifted

**Found by** an independent test of the bridges. A request that placed order 7 and replaced it returned `unknown_order` in an earlier batch, and left the first price open.
After a timeout, a request of three operations had a resolution with two results.

**Cause.** A replace whose target was not open beforehand was answered by the bridge, and left out of the envelope.

**Fix.** Every operation is sent. Such a replace has no known market, so it is sent with a target quantity that no order can have, and the exchange rejects it.
It now also falls under the rule that a request opens an ID once, so placing and replacing one ID gets 400 with no effect.

**Cost.** The replace counts as a failed operation for the history rate, and has an `order_rejected` event.

**Tests.** `TestOperationsShareABatch`, and the table of invalid requests in the same file.
