# Bug 2320: rejections without values, scopes without accounts, and durations without days

The [release test](release-test-0.6.0.md) found all three. None affected a result.

## Rejections

`trader set-limit 99 accounts 1` printed `operation 0 (set_limit) was rejected in batch 7: unknown_trader`. A result code names no field, and the SDK's `OperationError` has only the kind.

| Option | Outcome |
|---|---|
| A value in the explanation of each code | Rejected: one rule for each pair of kind and code |
| The operation in `OperationError` | Rejected: the SDK would keep each operation until it settles, and has no catalog there |
| `Service.ExplainRejection` describes the rejected operation | Chosen. The CLI and the REST bridge both call it, and have the operations |

The error now starts with `operation 0 (set_limit trader=99 limit=accounts value=1)`. A trader's operations use the cached catalog for symbols and decimals, so the error needs no query.
Administrative ones read as in `admin log`, with IDs and units. The console already shows the order's side, quantity, market and price with each rejection.

`TestCommands` checks an order, a transfer, a limit and an asset, and the REST bridge's test a replacement.

## Scopes

`trader add-key --accounts 99` succeeded silently for a trader without that account. A refusal would prevent preparing a key for later accounts, which the rules allow.
The CLI prints a notice if the range has none of the trader's accounts. `checkScopedKey` tests both ends of the range.

## Durations

`--expires-in 30d` failed with Go's `unknown unit "d"`. One kong mapper now serves every duration flag and argument of `kiwara`, and settings and schedules share its parser.
It tries `time.ParseDuration` and then Prometheus's `model.ParseDuration`, which has days, weeks and years. The second alone would refuse `1.5h`. `TestDurationFlagsAcceptDays` tests it.
The REST bridge keeps Go's syntax: its dead-man delay is at most 24 hours, and its error gives an example.
