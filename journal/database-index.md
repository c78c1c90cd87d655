# `kiwara index`

## The problem

There was no candle and no ticker, and a back office had to write its own drop copy, with its own cursor and its own handling of recoveries.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Two databases | A store interface with two implementations, or `database/sql` with one set of statements | One set. The dialects differ in the decimal type, the rows per `INSERT` and the isolation level |
| Bulk writes | `COPY` exists only in PostgreSQL | Multi-row `INSERT`: 70,000 fills/s end to end against a need of 20,000, so a second path is not worth it |
| Source of a drop copy | The settlement stream queues up to 16,384 batches behind a slow database | Pages of the history: the reader sets the pace, and the gateway filters the kinds |
| New markets | Poll the catalog, and replay | IDs are consecutive, so the index also subscribes to the next one, and starts again before the batch that lists it |
| Merging a candle | In SQL, which in SQLite means floats | In the process, which holds the open candles and replaces their rows. Volumes are decimals, because their sum can exceed 64 bits |
| Tickers | 1,440 candles of 3,000 markets are 4.3 million rows | Hourly candles too. All but the current hour is summed once a minute, from at most 83 rows per market |
| Lost batches | Delete them silently, or stop | Stop: a firm has reported those fills to its customers. `--delete-lost-batches` continues |

Every error but an invalid key or cursor has one remedy: read the stored cursor, and start again. That covers a lost reply to a commit, a restarted database and a second process.

## Measurements

Four shared cores, one run each. The page of the manual has the benchmarks.
With `peak` at a tenth of its rate (3,000 markets, SQLite), an index that started 140 batches late had caught up within 2 s, then stayed at most 1.3 s behind, and used 0.05 cores and 60 MiB.
The drivers add 12.6 MB to the binary. A process starts no slower: 100 runs of `--version` took 3.3 s before and 2.9 s after.

## Tests

`TestCandlesAndTickersEqualTheModelAcrossRestarts` compares two days of random auctions with sums over the raw auctions. `TestIndexStoresEachRowOnceAcrossKills` kills two competing processes,
and compares the tables with `statement` and `market trades`. The recovery drills run an index through a recovery without a loss, and through one with lost fills. CI repeats them with PostgreSQL.
