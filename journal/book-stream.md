# The book stream

## The problem

Market data has ten levels. A market maker that wanted more had to poll `GetDepth`, which reads every shard: about 1 ms of its budget per call, plus the levels.

## Where the changes come from

| Option | Verdict |
|---|---|
| A record in each result | Every matcher and disk would pay for it in every batch, with or without a subscriber |
| The gateway compares two depths | Costs the whole book per batch |
| The ledger's undo logs | Kept. They already link each side's changes, so a read visits only the subscribed books |

A shard knows only its own traders' part of a level, so the stream carries signed changes and not totals. Totals would need a second round trip for the changed prices.

## How they reach a client

| Option | Verdict |
|---|---|
| A long poll | Simple, but each subscriber pays a query per book and batch, the anonymous budget ends at about 800 of them, and the SDKs would take a quiet market for an overdue query |
| A lane of the existing publisher | Market data would wait for the ledger's reply, and the fan-out would gain a second kind of replay |
| A fan-out of its own | Repeats budgets, fairness, slow readers and replays |
| A second `stream.Publisher` over a wrapper of its ledger interface | Kept. It is created at the first subscription, and shares no state with the first |

The changes travel inside the market update, so halts and pauses are in order with them. That relies on market data in every batch that changes a book.
`TestLevelChangesLeadFromEachBookToTheNext` asserts it, also for a mass cancel above the limit of closures, and the promise check compares every version of a streamed book with its model.

I first planned to end a stream with an error when the undo logs are gone. A marker in the update is better: a quiet book resumes from any age without a snapshot, and
one book's mass cancel does not fail the read for the others.

Under rules 2 the ledger does not learn of withdrawn orders (see [depth.md](depth.md)), so the stream is refused there.

## In the simulator

`simulate seeds --books` compares every streamed version with `GetDepth` and with the other clients', under the random faults. It is a run of its own, so that the other seeds keep their schedules.
In 1,260 seeds no book differed, but seeds 164 and 513 ended a stream with `INVALID_ARGUMENT` (bug 1940). Just after an amendment to rules 3, the client had moved to a gateway
that was still before it. A gateway that is behind `after_batch` now answers `UNAVAILABLE`.
Seed 46 found an injected bug that takes a failed ledger read for an empty one. Every third seed now also moves shards, and 600 further seeds passed.

Beside `peak` at a tenth of its rate, on four shared cores, three anonymous clients followed 1,000 books each on one snapshot (one run, `experiment/run.sh` in 060836fb).
Of about 106 events each, 15 to 46 arrived five or more batches late, probably while they caught up after the snapshot. The full rate is unmeasured.
