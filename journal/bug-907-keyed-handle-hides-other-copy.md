# Bug 907: a keyed order's handle resolved to `rejected` while the key's order was open

**Found by** an independent test of the clients and connectors, as a lead, and reproduced on real processes. Two bridges got one keyed order while three matchers were paused, and both answered 504. One handle resolved to `applied`, and the other to `rejected` with `nonce_reused`, which permits a retry. Under a new key that retry is a second order.

**Cause.** A handle names an envelope, but a keyed request's outcome is that of its key. The request itself looks for the key's order after `nonce_reused`, and the resolution did not. An envelope that never arrived gave `expired` in the same way.

**Fix.** After either result for a keyed nonce, `/v1/resolutions` reads the window's openings from two gateways. If one has an ID from which the handle's nonce follows, it answers `applied` with that batch. The handle's format is unchanged, because the CLI, the SDKs and bridges of 0.4.0 parse it.

**Limits.** The handle has no order fields, so a different order with the same key also counts. A request that is still pending at another bridge can open the order in a later window, which no resolution can foresee; a retry with the same key is safe. `kiwara resolve` and the SDKs describe only the envelope.

**Cost.** Such a resolution reads one window's openings twice, and gets 503 without a second gateway's answer.

**Test.** `TestKeyedOrderOfAnotherBridge`. On real processes both handles now resolve to `applied` in one batch.
