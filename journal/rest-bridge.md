# REST bridge: running the CLI's commands

Traders without an SDK needed HTTP. The CLI already converts decimals, applies defaults, explains errors and prints JSON.

| Option | Assessment |
|---|---|
| Handlers on the Go SDK | Not built. It repeats every command's checks and columns |
| A library under both interfaces | Not built. It adds a request and a reply type per command |
| A table from routes to commands, run on one shared client | Chosen. The same table generates the OpenAPI file |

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
