# REST bridge: typed functions under both interfaces

Traders without an SDK needed HTTP. The CLI already converts decimals, applies defaults, explains errors and prints JSON.

| Option | Assessment |
|---|---|
| Handlers on the Go SDK | Not built. It repeats every command's checks and columns |
| A library under both interfaces | Not built. It adds a request and a reply type per command |
| A table from routes to commands, run on one shared client | Chosen for 0.3.0, and replaced: see below. The same table generates the OpenAPI file |

Fields become `--name=value` or follow `--`, and only a route's listed fields are accepted, so a request cannot reach `--save-acknowledgment` or `--key`.
The cost is a parser per request.

`go test ./internal/trader/rest -bench Orders -benchtime 5000x` gave 1,840 orders/s with about 1,000 in flight, in one run on a busy machine. It was not profiled.

## The catalog

That benchmark lists two instruments. Each read fetched the whole catalog, and so did each order that found the cached one older than 1 s. On a network of 3,000 instruments,
400 concurrent callers all fetched it together, and it was stale again when it arrived. Symbols, lots and ticks never change, so the expiry protected nothing: a session now loads the catalog
only for an entry that it lacks, or to show settings. A cancel needs no ledger read at all.

One run each of 8,000 orders, on ten cores with a load average of about 200, so wall times are only indicative:

| Version | Result | Bridge CPU per order |
|---|---|---|
| Catalog expires after 1 s | 345 orders open after 80 s | not measured |
| Catalog loaded on demand | All in 49 s | 3.9 ms |
| Also a parser for only the selected subcommand | All in 16 s | 1.4 ms |

Pooling parsers was not tried: they hold the previous request's state.

## Typed functions

A command line cannot express several operations in one envelope, and the hand-written column lists of the OpenAPI file had drifted from the replies (`batch` and `id` were missing).
The option rejected above is now built: package `trading` has a request and a reply type per command. The CLI prints them by reflection, REST encodes them, and the same types generate
the OpenAPI file. Every reply in the tests is validated against the committed file, with undocumented fields forbidden.

## Idempotency-Key

| Option | Assessment |
|---|---|
| Cache replies in memory | Not built. A restart is when clients retry, and it would forget the keys |
| A journal in the bridge | Not built. It adds a sync to each request and a directory to operate |
| Derive an ID from the key, which the exchange stores | Chosen. A transfer's ID is already an idempotency key |

An order's ID is free once the order closes, so the bridge searches the last hour for an opening with that ID. The history is complete only while no envelope with the ID is in flight:
hence 409 during one, and one wait for expiry after the start. Hashed IDs defeat the ledger's index of ID ranges, which is why the window is an hour and not a day.
Two bridges of one trader do not exclude each other's orders in flight. A replace has no ID of its own, so it refuses the header.
