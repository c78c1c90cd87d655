# Bug 680: a restarted REST bridge held changes and released them in any order

An independent test of the clients found this regression of the fix of bug 316. Every request waited for a batch cut after the bridge's start,
outside the SDK's queue, and all were released at once. A cancel-all overtook an earlier order, and an order opened 22 s after it was sent.

Only reads wait now. Changes go to the SDK at once, as in 0.4.0. A keyed order has its own wait and its two witnesses, which are unchanged.
A stream also does not wait if the gateway has settled its cursor: it cannot go back, and an EventSource does not reconnect after a 503.

Cost: just after a start, the lookups of a change (a replace's target, the default account, a symbol) can read a lagging gateway, as in 0.4.0.

Test: `TestRestartedBridgeDelaysNeitherChangesNorResumedStreams`. On a healthy network, 0 of 10 orders outlive a later cancel-all, against 8 to 10 before.
