# Slices under rules 2

Three needs met in one format change: the hot trader's records all landed on one shard, which took 3.6 times the median shard's time; a fill could not be
proved without the whole slice; and closing a million orders wrote a million records into one slice ([mass-closes.md](mass-closes.md)).

## Spreading the hot trader

| Option | Decision |
|---|---|
| Put each order's records on the shard of its (trader, client order ID) | It spreads the state too, but every open-order query would ask every shard, and the order of a trader's events would be lost. |
| Stream one large slice in parts | It overlaps the transfer with the commit, but one node still stores and applies everything. |
| Cut a large trader's events into consecutive parts on consecutive shards, and give its own shard the net order changes | Chosen. |

Most of the hot trader's orders open and fill in one batch, so they change no state, and any shard can store their records. A client's stream is the
concatenation of the parts, so it did not change. The order changes are ordinary records, so the ledger applies them with its old code.

`BenchmarkApplyBatch` reports the longest slice over the median one:

| Layout | 50,000 operations | 200,000 |
|---|---|---|
| Equal parts | 1.56 | 1.35 |
| One record in the part on the trader's own shard | 1.31 | 1.26 |

That part cannot be omitted, because a history read asks the trader's shard first and continues only if it finds a part. These are bytes, not times. A trader whose
orders mostly rest still loads its own shard, and has those records twice.

## Proofs

A slice's leaf is now a Merkle root over its sections. A proof shows its neighbor's leaf hash, and a section with one posting has little entropy: a new account
that received 100.00 could be found by guessing. So each leaf is salted. A salt derived from the slice's own hash fails in a slice of two sections, and the input digest is public.
The salt key therefore comes from a second hash over the batch's envelope IDs, and travels as the slice's last 16 bytes. AES in counter mode gives the salts.

Assembling and hashing the slices of 200,000 operations takes about 10 ms of CPU time instead of 5 (profiles on one busy Zen 5 core).

## Fill IDs

An order fills at most once in a batch, and client order IDs are distinct among the orders of one auction. So (batch, trader, client order ID) was already unique. A stored
counter would have cost bytes and a prefix sum over the parallel auctions, and old fills would have had no ID.
