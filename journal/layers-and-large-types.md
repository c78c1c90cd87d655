# Layers that point one way, and three large types

## Problem

`protocol` imported `node` for node IDs and message kinds, and two of its files wrapped a `node.Environment`. `node/limits` imported `matcher/peers` and `consensus`.
`go list` also showed that `node/membership` imported `matcher` and `ledger`, which the review had not listed.
`clientcore.Envelope` had 43 fields, `protocol.Network` 72 methods by the review's count, and `ledgerclient.Reader` 60.

## Layers

| Moved | To | Other option |
|---|---|---|
| IDs, roles, messages and kinds | `protocol/internode`, a leaf. `node` keeps aliases | Renaming every use changes most files and the programs outside the repository |
| The stage meter and the fragmenter | `node/stagemeter` and `node/fragment`. The offer's encoding stays in `ledgerrpc` | |
| The peer limits and the link policy | `daemon/limits` and `daemon/membership` | Moving only the table was the first plan. But the limiter itself knows matchers: their total, their votes and their bypass |

`depguard` now forbids `node` in `protocol`, `clearing`, the SDK and the frontends, and any role in `node`.

## Types

- **`Reader`** became a `Client` that dispatches to `Replicas`, `Feed`, `subscriber` and `requester`. `Reader` keeps only the typed reads, and is all that queries and logins get.
- **`Network`** keeps signing, verification and adoption. `Hasher`, `Schedule`, `LedgerLayout` and `Membership` hold only what they need, so the compiler enforces their order.
  They are embedded: `client.Network` is an alias, and named fields would break programs. So the method set that a caller sees is about as large as before.
- **`Envelope`** has value parts for its delivery, charges, submission ranges, join groups, admission, wait for an outcome and timeline. It stays 912 bytes and one allocation.

`BenchmarkBatch` of `clientcore`, with 256 operations per envelope, on four cores of a busy machine:

| Runs, alternately | Before, ns per submitted operation | After | Allocations per batch |
|---|---|---|---|
| Two of 0.3 s | 419, 574 | 534, 640 | 1,886 to 1,891 in both |
| Five of 100 batches | 563 to 653 | 529 to 641 | The same |

The first two pairs suggested a loss of 12 to 27%. They had different iteration counts, and the five with equal counts show none.

## Code for nodes of earlier releases

Matchers sent no probes and no disputes before rules 3, under which a peer could be of a release that knew neither kind. Both conditions are gone, so a network under rules 1 or 2 also gets standby leaders.
`kiwara status` no longer reads the evidence of a node of 0.3.0. Three things stay:

- The handling of overlapping key handovers, and the earlier report versions, because stored blocks can hold them.
- The field `matcher` of a status's evidence, which programs may read.
- The SDKs' fallbacks for gateways of 0.4.0 and 0.5.0. Removing them would fail a client that is upgraded before its network.

## Duplicates and dead code

`deadcode -test ./...` finds only the SDK's example, which is compiled and not run. A count of each exported name's uses found one more, `RoleTable.HasAnyRole`.
A search for repeated runs of six lines, without tests, imports and generated code, found mostly declarations of one shape, and the SDK's public copies of internal structs.

`frontend/fix` has 5,267 lines, against a target of 4,482. A reading of about 80% of it found no second implementation of anything. `earlier_releases.go` and parts of other files replay journals of 0.5.0 and earlier,
and 421 lines keep closed orders in bounded memory. Reaching the target would drop a promise or only move code, so the package is unchanged.
