# The exchange remembers requests

## Problem

The bridges of 0.5.0 guessed what the exchange had done, and each fix of a guess caused the next bug.

| Cause in the exchange | What a bridge did about it |
|---|---|
| An order's ID is free once the order closes | REST searched an hour of history on two gateways for each keyed order, and collapsed at 400 a second (bug 1024). It used the nonce as a lock, which gave up the ordering of rules 4 (304) |
| A replacement repeats its target's fields | REST read the order first, so it needed a scheduler with conflict analysis (1088, 1089) |
| No record names its requester, and nothing fences a dead process | A FIX start waited 35 batches, and then guessed which orders were its own (737, 750, 804) |
| The SDK refused at once in an overload | Each bridge submitted again, and so had its own ordering logic |

Rules 5 add `place_unique_order`, `amend_order`, `open_session` and `session_request`, and the Go SDK adds `HoldsDuringOverload`.

## Options

These were assessed on paper, and not built.

| Option | Why not |
|---|---|
| Deduplicate every FIX request | An hour at 25,000 a second is 7 GB per matcher. References go into records, and not into the state |
| A high-water mark | Arbitrary strings have no order. FIX needs only a fencing token |
| Enforced gapless sequence numbers | One lost envelope would fail every later cancel. The count in the records detects an omission without enforcing anything |
| IDs that the exchange assigns | A cancel must be able to name an order that has not settled |
| Ticks and lots in `amend_order` | A REST replacement names no instrument, so the bridge could not compute them without the read |
| Cancel by session | It needs another index of orders and another withdrawal record, or unbounded scans |
| New result codes | A client of 0.5.0 rejects an unknown code in any outcome of its trader, also in another client's |

## Decisions

- **Generations increase per trader, not per session.** A request then needs only the generation, and a delayed `open_session` cannot revive an evicted session. Only an opening evicts, and it brings the highest generation, so the table needs no separate maximum.
- **A request succeeds only with one of its operations.** `Resolve` reports `applied` for any success in a submission.
- **A repeated unique order writes no rejection.** An order's status is the last record that ends it, so a rejection would make a filled order look rejected.
- **The new operations take the path of rare operations.** They are decoded twice, and their order is prepared alone. A plain operation gains one branch, in `BodyReader.Next`, and guarded plain orders keep the prefetching path.
- **One log serves movement IDs and order IDs.** Its entries are in a `PagedQueue`, so no append copies 2 million of them, and a snapshot takes a view without a copy. `PagedList` did not fit, because it cannot drop its oldest page.

## What the first design got wrong

- **Packed tags.** It gave `amend_order` the tag 0x61 and 37 bytes. But unpacking does not know the rules version, and a body with that tag is `malformed` under rules 3 and 4.
  Usually it would stay so, because its kind is new. A literal entry need not hold a whole operation, however: after the lone byte of `revoke_key`, the unpacked bytes of an amend could be its key, and the envelope would be applied.
  That would change a frozen result. The new operations use literal entries, padded by kind: 40 bytes for `amend_order`, which is two slots either way.
- **128 bits for every decimal.** They suffice for exact multiples. A tick of 1/300 has no finite form, and the SDKs accept its rounded multiples, whose check needs larger products. Only instruments with such a tick use `big.Int`.
- **"Ledger state is unchanged."** A trader's row has exactly seven limits, and is under the state root. The eighth follows in a flagged list, so a row without it keeps its bytes, and later limits need no new format.
- **A reference of 84 bytes** fits one slot only if the generation is short, so a generation is below 2^40, like an envelope's expiry.
- **Bug 955** needed more than the planned split: see [its entry](bug-955-outage-refuses-shared-cancel.md).

## Tests

| Test | Shows |
|---|---|
| `TestUpgradedRandomBatchesFixture` | Rules 2 to 4 give the digests that releases 0.3.0 to 0.5.0 wrote |
| `exchange/requests_test.go` | Each rule, and equal snapshots under speculation, restarts and the `Rebuilder` |
| `checker/requests_test.go` | The model, which shares no clearing code, agrees on random histories, and a changed record or result is noticed |
| `TestClearingConvertsDecimalsAsParseOrderDoes`, and its fuzz target | Clearing and the SDK accept the same decimals |
| `TestSeeds`, `TestSeedsFromRules4`, `TestRequestsAreRememberedAfterTheMatchersAreLost` | The same under faults, amendments and a recovery |
| `testRequests` in `client`, and `requests.test.ts` | Both SDKs on real processes |

The simulator's first load guessed generations, and only 38 of 2,062 requests in 200 seeds succeeded; the others were fenced. Its clients now mostly use the generation that they opened.

## Cost

These ran on four cores of an AMD EPYC that other work overloaded, without the profile, so only the ratios and the bytes are dependable.

| Measurement | 0.5.0 | Rules 5 |
|---|---|---|
| `BenchmarkApplyBatch/peak` on one core, CPU seconds in `ComputeResult` for 100 batches, five alternating runs | 6.5, 4.1, 5.3, 4.6, 5.0 | 6.3, 4.8, 4.7, 5.1, 4.9 |
| The share of step 1 in that | 35.6 to 37.1% | 36.2 to 38.7% |
| `BenchmarkUniqueOrders` at 2^21 IDs, bytes per ID | | 61 on the heap, 11.5 in a snapshot |

The totals differ by less than their noise. The share suggests that plain operations cost about 2% more. A decoded `Operation` grew from 200 to 232 bytes, and is cleared for each one; that was not isolated.
