# Bug 2021: a client of 0.5.0 hangs on a scoped key

## Reproduction

A cluster of this release starts with rules 4 and is amended to rules 5. A REST bridge of 461019ea places an order in 88 ms. Another client of its trader adds a scoped key.
The bridge's next order opens, but has no answer after 12 s, and its log is empty. Its reads work. After a restart, it answers in 80 ms.

## Cause

Gateways omit the record *kinds* above a client's `last_record_kind`. A scoped key reuses the kinds `key_added` and `key_revoked` with a new restriction byte, so it is sent, and 0.5.0 cannot decode it.
That client takes the batch for a faulty gateway's, reconnects, and asks for the same batch for ever. By reading, the limits and results of rules 5 do the same, since they also extend old kinds.

## Options

| Option | Why not |
|---|---|
| The gateway omits such records for a low `last_record_kind` | The code would exist only for old programs. It cannot help with a result, because an outcome must not be omitted |
| The gateway ends the stream with an error that asks for an upgrade | It would exist only for old programs too |
| Own record kinds for scoped keys and the new limits, which the present filter would omit | It needs no such code, but changes the clearing, the ledger, the snapshots' rebuild, the checker's model and both SDKs. It is possible only until rules 5 are released, and leaves the results |

So the bug is open, and docs/compatibility.md describes the symptom. A later format should get a new record kind instead of extending one.
