# Certified shard state

A wiped ledger node answered from its siblings' word, and checked that by replaying the whole history: 108 s at 64,000
batches, and days after a year.

## Where the roots come from

| Option | Outcome |
|---|---|
| A root in every result header | Rejected. It puts hashing into clearing, and changes the result bytes of rules 1 |
| Each matcher keeps a ledger state of every shard | Not built. We estimated 0.6 cores over seven matchers at the peak, and a second copy in their snapshots |
| Ledger nodes sign their own roots | Rejected. That is still the siblings' word |
| Matchers hash their snapshot, in the ledger's row format | Kept |

The two states were not equal. The ledger stores an order's original quantity and each instrument's last market data, and the
exchange did not. It does under rules 2. A snapshot of 0.2.0 cannot supply them, so the header names the first batch of rules 2,
and both sides leave out earlier details. An order that expires at the largest time is stored by the exchange as one without
an expiry; the hash treats both alike, since one such order would otherwise have stopped every ledger node.

That is the risk of the design: a node that finds a mismatch exits, so any difference that a trader can cause is an outage.
We kept the check of a node's own snapshots because it finds damaged memory within 30 s, and because it makes every cluster test and
simulator seed compare the two implementations. `TestRandomOperationsGiveTheRootsOfTheExchange` does so after each batch.

## Leaves

A Merkle path discloses a neighbor's leaf, and a balance is easy to guess, so leaves are salted. The key is a hash of the
matcher snapshot's manifest, which all matchers share and no client sees.

`BenchmarkHashShardState`, 2 million accounts, one run each at a load average of about 100:

| Version | Time | Allocated |
|---|---|---|
| One leaf per account; sort each trader's balances | 789 ms | 196 MB |
| Up to 16 accounts of one owner per leaf; sort only the balances that are out of order | 504 ms | 112 MB |

By the profile, the sorting gave about 150 ms and the leaves 130 ms. We had expected a factor of ten from the leaves, but most
traders have about 50 accounts, which is one or two per shard. Seven matchers do this every 30 s, so it costs about 0.1 cores.

## Transfer

A sibling sends its whole snapshot file, also the shards that the receiver does not host. With 32 nodes that can double or triple the bytes
(4 MB per file), but no second encoding exists, and serving reads no live state. All nodes now capture the same batch, which
pauses their state reads for 15 to 30 ms; only the writes are still spread.

In one run of `hot_ledger_wiped` with escrow at 15,000 operations/s, on a machine with a load average of about 50, two nodes that were
wiped after 150 s were each back in service, verified, after 1.2 s.

## A wipe on an old network

Two networks of commit 07acee6 with the population of `peak` idled at a batch interval of 10 ms, one to batch 300 and one to 65,000, and were then amended to 200 ms. Each ran `peak` with escrow
at 250,000 operations/s on 22 Zen 5 cores. There were 8 ledger nodes, so each had 12 shards instead of 3. Three were wiped in turn, after 33, 40 and 47 s.
The time runs from the process's start until it is ready, has the gateway's batch, and reports a `verified_batch`. Each network ran once, and no operation failed.

| Wiped at batches | Recovers by | Time, s |
|---|---|---|
| 509, 544, 579 | Fetching every batch | 4.3, 5.7, 10.8 |
| 65,241, 65,277, 65,312 | A certified snapshot | 4.2, 4.8, 2.8 |

A network below 600 batches is the slower case. The old history was empty, so its backfill was cheaper than a real one. For the old network, the checker was patched to start at batch 65,000:
in a first run, with wipes of 2.3 to 5.1 s, it was still replaying the empty batches at the time limit.
