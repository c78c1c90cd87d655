# Bounded and fair reads

With a million open orders, 10 of 11 open-order queries failed while their owner queried them on 256 connections. Each page
scanned the trader's whole hash table, every read scanned all traders' undo entries, and the queues were first come, first served.

## Open orders in ID order

| Option | Outcome |
|---|---|
| A B-tree | Not built. Apply relies on prefetching the one cache line of each order |
| A sorted copy per query batch | Not built. A client that changes the batch still causes one sort per query |
| Hash tables of at most 1,024 slots, each for a range of IDs | Kept |

`BenchmarkReadOpenOrders`, a page of 100: from 10,000 orders 0.25 ms before and 0.017 ms after; from 1,000,000 orders 37 ms
and 0.016 ms. Tables merge as they empty, so a mass close frees their memory, and no resize rehashes more than one table.

Undo entries are already in section order, so a read finds its trader's by binary search. Keeping 60 s of undo logs for slow
pagers would have multiplied their memory by eight on every node. A read extends only its own batch instead.

## Fairness

Round-robin by request would still give a client of 10 ms scans a thousand times the share of a client of lookups. The queues
use start-time fair queueing on a cost computed from rows and bytes. Measured time would be more exact, but would make the
simulator's runs depend on the machine.

## Finding one order

Client order IDs now start at a random value per client, so one ID range per trader and block covered almost every ID as soon
as a trader had two clients. The index keeps a range and a bitmap per 1,024 aligned IDs, and doubles that width while a trader has
more than 512 ranges. A Bloom filter would also cover fully random IDs, at megabytes per block for the hot trader.

Parts put a busy trader's events on every shard. Asking all 32 for every order would have multiplied the cost for small traders too.
Part 0 is always on the trader's own shard, so that shard is asked first and says whether the others matter.

## Starvation by new clients

A new client starts at the queue's virtual time, which advanced only when a later client was served. While a new one was always waiting, it never did: a client with 500 queued reads got one during 1,000 arrivals.
A client's first read now advances the time by its cost divided by the busy clients. Advancing it on every read was rejected: a client that falls behind would never catch up, and new ones would wait for it.
