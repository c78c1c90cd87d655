# REST bridge: running the CLI's commands

Traders without an SDK needed HTTP. The CLI already converts decimals, applies defaults, explains errors and prints JSON.

| Option | Assessment |
|---|---|
| Handlers on the Go SDK | Not built. It repeats every command's checks and columns |
| A library under both interfaces | Not built. It adds a request and a reply type per command |
| A table from routes to commands, run on one shared client | Chosen. The same table generates the OpenAPI file |

Fields become `--name=value` or follow `--`, and only a route's listed fields are accepted, so a request cannot reach `--save-acknowledgment` or `--key`.
The costs are a parser per request, and errors that name `--account` for the field `account`. An order reuses a catalog of up to 1 s, and the first account is read once.

`go test ./internal/trader/rest -bench Orders -benchtime 5000x` gave 1,840 orders/s with about 1,000 in flight, in one run on a busy machine. It was not profiled.
