# Bug 907: a keyed order's handle resolved to `rejected` while the key's order was open

**Found by** an independent test of the clients and connectors, as a lead, and reproduced on real processes. Two bridges got one keyed order while three matchers were paused, and both answered 504. One handle resolved to `applied`, and the other to `rejected` with `nonce_reused`, which permits a retry. Under a new key that retry is a second order.

**Cause.** A handle names an envelope, but a keyed request's outcome is that of its key. The request itself looks for the key's order after `nonce_reused`, and the resolution did not. An envelope that never arrived gave `expired` in the same way.

**Fix.** After either result for a keyed nonce, `/v1/resolutions` reads the window's openings from two gateways. If one has an ID from which the handle's nonce follows, it answers `applied` with that batch. The handle's format is unchanged, because the CLI, the SDKs and bridges of 0.4.0 parse it.

**Limits.** The handle has no order fields, so a different order with the same key also counts. A request that is still pending at another bridge can open the order in a later window, which no resolution can foresee; a retry with the same key is safe. `kiwara resolve` and the SDKs describe only the envelope.

**Cost.** Such a resolution reads one window's openings twice, and gets 503 without a second gateway's answer.

**Test.** `TestKeyedOrderOfAnotherBridge`. On real processes both handles now resolve to `applied` in one batch.

## Again in 0.6.0

An independent tester of 0.6.0 found both this bug and 977 again: d5223ea3 had deleted their fixes and their test.

**Fix.** A keyed request's handle is the envelope's, a dot, and the request's ID, account, time and a digest of its terms. Unless the envelope decides, the resolution searches the history of the serving gateways for an equal opening or debit within the key's retention.
One find gives `applied`, and two denials the envelope's own result. `kiwara resolve` shares that code. A key whose range lacks the account is refused. The digest also fixes [bug 3103](bug-3103-conflicting-order-resolved-as-applied.md).

**Rejected on paper.** Giving no handle: the manual of 0.6.0 says that a 504 without one means that the order opened. Answering `unknown` for good: the 504 of 0.6.0 says to resolve the handle, so a program may repeat that until it is definite.
Hiding the terms in an ID prefix, as before: the SDKs would accept that handle and describe only the envelope.

**Cost.** Such a search dials every serving gateway, at most eight searches at a time, and reads up to a day's movements. It gets 503 without two answers. The handle is 64 characters longer, and the SDKs and bridges of 0.6.0 refuse it. A request that was still pending could take effect after the resolution, which is [bug 3586](bug-3586-keyed-handle-ignores-pending-retry.md).

**Tests.** `TestKeyedHandleResolvesToTheEffectOfAnEqualRequest`, `TestOneOfTwoGatewaysCannotDenyTheUseOfAKey`.
