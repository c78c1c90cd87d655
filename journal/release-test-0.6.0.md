# Release test of 0.6.0

The test followed only the README, the changelog and the manual, on real processes. Each network had 12 nodes on four CPUs, which it shared with other networks and builds.
The commit was 46b71c94, and 930c4b2f for the third upgrade.

## The upgrade from 0.5.0

Release 0.5.0 formed the network, with a directory archive. Four of its clients traded throughout, each for its own trader:
the market maker example (Go SDK), the CLI in a loop, the REST bridge (10 orders a second, a fifth of them keyed) and the FIX bridge with a directory (10 a second).

The steps were `check-upgrade`, SIGTERM to every node, a start once all had exited, and the amendment to rules 5. Each trader then got a scoped key, a `would_cross` rejection
and a `unique_order_ids` limit from the new CLI. Last, the REST and FIX bridges were replaced. The pause is the longest gap between settled REST replies around the restart.

| Run | Reveal mode | Pause | Of that, the old nodes' shutdown | Orders through REST, FIX and the CLI | Gap in FIX reports at the bridge's replacement |
|---|---|---|---|---|---|
| 1 | `escrow` | 4.4 s | 3.1 s | 4,475 | 9.1 s |
| 2 | `trader` | 4.7 s | 3.1 s | 2,378 | 8.8 s |
| 3 | `escrow` | 1.0 s | 0.3 s | 3,593 | 8.7 s |

In run 1 the gateways exited 3 s after the other nodes. The state was small, so these figures include no long replay.

- Every order got one definite answer. About 45% were rejected as `self_trade`, because the load buys and sells on one account.
- Each trader's fills in `kiwara statement` equal the accepted orders of REST and the CLI, and the FIX reports' SecondaryExecIDs. None is missing or repeated. Run 2 charged no penalty.
- A FIX order that rested from before the upgrade was cancelled through the new bridge, with continuing sequence numbers.
- The audit of the archive recomputed every batch across the upgrade and the amendment: 1,280, 512 and 768. That of the data directories passed in runs 1 and 3, and was not run in 2.
- The old clients kept trading after the three records. So did the TypeScript SDK of 0.5.0, which connected after the amendment in run 1. With `verifySettlements` it stopped at the first such record with `upgrade the client`, as documented.
- The old Go SDK refuses a proof with a scoped key or `would_cross` as "of a later release". For a batch with only a new limit, it reports `not_found`.
- The new FIX bridge, started too early under rules 4, exits with an error that names the rules. It leaves the directory unchanged, and the old bridge continues on it.

## The guides

Every command of the three guides worked as printed, with other ports: once with the defaults, and once with `--preset low-latency --reveal-mode trader`.
In that second run `amendment status` fell into the handover, 125 s after a rotation with `--in 2m`, and correctly reported it as incomplete. The previous process exited just after.

With the defaults, the test also covered the exports `orders` (also with `--follow`) and `admin`, and proofs of a fill, a balance and an approval.
Proofs of a scoped key, `would_cross` and a new limit verify in Go, the CLI and TypeScript. `kiwara index` ran on SQLite only.

About 65 mistyped commands gave these findings:

| Finding | Outcome |
|---|---|
| Two errors without the right values, and proofs printed without details | [Fixed](bug-2240-values-in-proofs-and-errors.md) |
| A waiting successor logs `peer handshake failed` every 5 s | The operator's guide now says so |
| A rejection by the exchange, such as `unknown_trader`, `unknown_account` or `duplicate_symbol`, names the operation but not the value | [Fixed](bug-2320-rejections-without-values.md) |
| `trader add-key --accounts 99` accepts an account that the trader does not have | A scope may include later accounts. The manual now says so, and the CLI prints a [notice](bug-2320-rejections-without-values.md) |
| Durations have no unit for days, so `--expires-in 30d` fails | [Fixed](bug-2320-rejections-without-values.md) |

## The README

From a fresh clone on two CPUs, `go run ./cmd/kiwara demo` was ready after 7 s with a warm build cache. The printed order filled, and SIGINT removed the temporary directory.
In Chromium, the console logged no error, refused two mistyped tickets by their field, and settled an order. `docs/images/console.png` still matches it.
