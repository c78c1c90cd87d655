# The surveillance export

## Problem

A venue must hand every order event to its surveillance. At the peak that is 360,000 rows a second, which exceeds a gateway's replay budget and a database's ingestion.

## Decisions

- **It reads the archive,** so it costs the nodes nothing and verifies each certificate. The price is the delay: a segment is 51 s of batches, and appeared 29 and 30 s after its last one.
- **It follows the open orders,** from the snapshot on. A closure's record has only an ID, but a search for spoofing needs its market, side and price. That takes a map entry per open order.
- **One task per shard** formats the traders whose own shard it is. A large trader's events are parts on other shards, which are sorted first, because an ID can close and open again within a batch.
- **A cursor file holds the position, and the digest of its result.** The first idea, to continue after the newest file, fails once a consumer deletes what it has read. The digest shows a recovery that has lost an exported batch.
- `encoding/csv` is not used for these rows. No column can need quoting.

## Measurements

Four shared cores of an AMD EPYC cannot run `peak`, so two scaled runs stand for it. Both have its mix of operations and its 3,000 instruments.

| Archive | Export | Rows | CPU seconds, with the snapshot's restore | Seconds of `peak` that those rows are |
|---|---|---|---|---|
| 25,000/s in 200 ms batches, 4,000 traders | 212 batches on four cores, three runs | 1,549,844 | 3.6 to 3.8 | 4.2 |
| 25,000/s in 2 s batches, which have the peak's size, 8,000 traders | 20 batches on one core, three runs | 1,434,015 | 2.1 to 2.5 | 4.0 |

An export of one batch took 1.3 s in the second case, so the marginal cost is about 50 ms per peak batch, a quarter of a core. `--follow` kept up beside the first run, on the same four cores.
It has not run beside the full `peak`, whose five times as many traders would add cache misses.
