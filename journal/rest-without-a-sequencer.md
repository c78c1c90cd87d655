# The REST bridge without a sequencer

## Problem

The bridge of 0.5.0 read an order before its replace, and searched an hour of history on two gateways before a keyed order. A request could therefore block between its arrival and its submission.
A sequencer decided which later requests might pass it, from a conflict analysis. Each fix of that analysis caused the next bug: 991, 1088, 1089, 1130. The manual described it in 14 sentences of exceptions.

[Rules 5](client-requests.md) remove both reads.

## Design

A change takes a ticket when its body is read, builds its operations from the cached catalog, and submits once in ticket order. Nothing in between can block, so a ticket needs no timeout and no conflict analysis.
The SDK holds a submission during an overload (`HoldsDuringOverload`), and keeps its order from there.

| | 0.5.0 | Now |
|---|---|---|
| Lines of `trader/rest`, without tests | 2,287 | 1,584 |
| Queries for a new keyed order | A search of one hour on each of two gateways | None |
| Queries for a repeated key | The same | One batch of one order |
| Queries for a replace | One, or two for a closed order | None |
| Wait after a start, for keyed orders | 7 s | None |

`witness`, `clientcore.Exclusion`, `trading.TargetGuard`, `clientconn.SubmitGuard` and the low-priority queries are deleted with it.

## The one request that must read

An order in a market that was listed after the start needs the catalog. These were assessed on paper.

| Option | Result |
|---|---|
| Keep the ticket during the reload | A mistyped symbol delays every later change, cancels included, and the reload queues behind the reads |
| Take a new ticket afterwards, as the design said | An order opens after a cancel-all that arrived later, which is the symptom of bug 304 |
| Take a new ticket, and refuse the request if a later one was sent meanwhile | Chosen. One comparison keeps the order strict. The cost is a 503 for the first orders in a new market on a busy bridge |

## Other decisions

- **A failed read after the effect is 504.** A replace learns its market from the result, so formatting the reply can need the catalog, and a repetition needs its first batch. Both errors would otherwise map to 503, which promises no effect.
- **Earlier rules refuse the request, and not the start.** The design had the bridge refuse to start. Plain orders, cancels and reads need nothing of rules 5, and a running bridge needs no restart after the amendment. It warns at its start.
- **A replace of a closed order is now sent.** It writes `order_rejected`, and its error no longer says whether the order filled. That needed a search of the history.
- **Order keys of 0.5.0 lapse at the upgrade.** Those orders were plain ones, so the exchange does not know their IDs. Honouring them would keep the search, for one hour of each bridge's life.

## Tests

| Test | Shows |
|---|---|
| `TestBridgesKeepTheirContractUnderFaults` | Two bridges on the model exchange, with refusals, losses, delays, failovers and kills: each reply and handle equals the records, each key opens once, and openings keep the arrival order |
| `submission_test.go` | The scenarios of 1088 and 1089, the catalog reload, and the lifetime of a key |
| `TestFaultyGateways` | On real nodes: a refused keyed order that a gateway forwards after its cancel, and changes whose gateway answers no query |
| `TestTwoBridgesOpenEachKeyOnceThroughKills` | The same keys at two processes, through eight kills of a bridge and one of a gateway |
| `promisecheck --rest --typescript` | The same contract under the faults of real nodes, with a TypeScript client that shares the keys |

Against the previous bridge, `TestFaultyGateways` got 200 for the refused order after its cancel-all, and 503 after 30 s for the replace and the keyed order. The model test passed 1,000 seeds.
At first no test failed without the wait for earlier tickets, or without `HoldsDuringOverload`; each now has one.

## Measured

These ran with all nodes on four cores of an AMD EPYC that other work overloaded, so only the CPU figures are dependable. No call failed.

| Row of `ratebench`, at 5,000 orders a second | Previous bridge | Now |
|---|---|---|
| `rest`, three alternating runs of 10 s: the bridge's cores | 0.85, 0.89, 0.86 | 0.77, 0.78, 0.79 |
| The same: p99 in ms | 828, 1,287, 1,291 | 1,192, 1,797, 1,294 |
| `rest-keyed`, 30 s: the ledger nodes' cores in each fifth | Collapsed at 400 a second (bug 1024) | 0.098, 0.097, 0.098, 0.092, 0.100 |
| The same: p50 and p99 in ms | | 198 and 550 |
