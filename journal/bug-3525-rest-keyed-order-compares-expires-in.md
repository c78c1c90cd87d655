# Bug 3525: a keyed REST order is compared by its time in force, against the manual

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 3. No order opens twice.
- **Promise.** H4, docs/rest.md "Idempotency keys": an equal order gets the first reply, a different one gets 422, and "that comparison ignores `expires_in`".

## Steps

Send two `POST /v1/orders` with one `Idempotency-Key`, each a sell of 1 at 2.00 in a market that trades continuously.

| First request | Second request | Status | Expected |
|---|---|---|---|
| `"expires_in": "60s"` | No `expires_in` | 422 `idempotency_key_conflict` | 200 |
| No `expires_in` | `"expires_in": "60s"` | The same | 200 |
| `"expires_in": "60s"` | `"call_only": true` | 200, with the first order's reply | 422 |

**Runs.** 3 of 3. **Control:** another value of `expires_in` gets 200, and another quantity 422.

Seen once: a market sell of 1 gets 200 with the reply of an earlier `one_batch` limit sell of 1 that expired unfilled. The manual allows that, because it ignores a market order's limit.

## Cause

`PlaceRequest.MatchesOpening` in `internal/frontend/trading/place.go` ignores `ExpiryMS`, but compares `TimeInForce`, which `expires_in` changes. `call_only` gives the same time in force, and no record tells the two apart.

## Suggested fix

The 422 is the safer answer, so correct the manual: the comparison ignores the value of `expires_in` and not its presence, and it cannot tell `call_only` from `expires_in`, or a market order from an expiring limit order.

**Script:** `bug-3525-rest-keyed-order-compares-expires-in`.
