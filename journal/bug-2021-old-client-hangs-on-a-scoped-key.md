# Bug 2021: a client of 0.5.0 hangs on a scoped key

## Reproduction

A cluster of this release starts with rules 4 and is amended to rules 5. A REST bridge of 461019ea places an order in 88 ms. Another client of its trader adds a scoped key.
The bridge's next order opens, but has no answer after 12 s, and its log is empty. Its reads work. After a restart, it answers in 80 ms.

## Cause

Gateways omit the record *kinds* above a client's `last_record_kind`. A scoped key reuses the kinds `key_added` and `key_revoked` with a new restriction byte, so it is sent, and 0.5.0 cannot decode it.
That client takes the batch for a faulty gateway's, reconnects, and asks for the same batch for ever. By reading, the limits and results of rules 5 do the same, since they also extend old kinds.

## What 0.5.0 tolerates

| | Go SDK, which reads canonical records | TypeScript SDK, which reads protobuf | Either, with proofs |
|---|---|---|---|
| A new record kind | Omitted by the gateway | The same | Hangs |
| A new result or limit | Hangs | Passed on as a number | Go hangs |
| A scoped key | Hangs | The scope is ignored | Hangs |

So a new kind is the only thing that a format can add.

## Options

| Option | |
|---|---|
| The gateway omits scoped keys and new limits for a low `last_record_kind` (40e65155) | It exists only for old programs, and cannot help with a result |
| Own record kinds for a scoped key and for an outcome with a new result | An old client would miss a key of its trader. It would also resolve another client's handle to `expired` although the envelope was applied, which is worse than the hang |
| No new results: `invalid_price` for `would_cross` | A post-only order's sender could not tell it from a wrong price step |
| The new code in the outcome's list of creations | An old program would read it as a new account |
| The record keeps the bytes of rules 4, and an *extension* with its own kind follows | Chosen |

`RecordReader` merges an extension into its record, so the ledger, the rebuild of snapshots, the protobuf records and the SDKs' types are unchanged. The gateway's existing filter by kind cuts it off.
I first expected own kinds to change all of those. The digests of rules 5 changed, and with them three fixtures.

## What no format fixes

A proof covers a whole section, so a client of 0.5.0 that verifies settlements gets every new kind. Separate sections for them would change the slice, its parts and the proofs.
The gateway now ends such a stream with `INVALID_ARGUMENT`, on which both SDKs of 0.5.0 stop with its message.

## Later additions

Every kind above 35 has a length, and both SDKs skip it, in proofs too. Nodes do not skip. Records that still do not decode stop the TypeScript SDK at once, since it decodes only proven ones,
and the Go SDK once two gateways, or the only one, have sent such records.

## The checker of 0.5.0

The independent promise check of 0.5.0 fails on a new network at the first `admin_action`. That is not this bug: it is built with the present SDK, gets every record, and compares them with its model of rules 4.
Unmodified, its `no-faults` passes with `--parameters rules_version=4`. Under rules 5 it reports 13 violations, all of `model_records`.

## Tests

`TestNetworkOfAnEarlierRelease/0.5.0` keeps a REST bridge of that release trading through a scoped key, its revocation, a fee tier, `would_cross` and `approval_pending`.
Without the fix it hangs after the scoped key. One run with both SDKs of 0.5.0 showed the error with `VerifySettlements`, and no failure of the TypeScript SDK without it.
The others are in `slice_extension_test.go`, `last_kind_test.go`, `settlement_test.go` and `order-types.test.ts`.
