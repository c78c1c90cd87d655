# Depth, and other reads that grew with the state

## The problem

A depth query read every open order of every shard, kept a map of all levels in the gateway, and did both again for each page. It also showed orders that a mass
close had withdrawn, beyond the best 10 levels. Balance reads waited for the whole catalog to be current, which it never is while instruments are being listed.

`go test ./client -run xx -bench LargeState -benchtime 1x`: a million bids at distinct prices, 54,000 instruments, 32 shards on 4 nodes, one gateway. The 32-core host was
shared, at a load average of 80 to 110, so times vary several times over. One run of 0.3.0, and two after:

| | 0.3.0 | After |
|---|---|---|
| 32 traders read the whole book at once | All failed after 95 s; gateway 1,850 MiB | None failed, in 3.9 and 23 s; 96 and 162 MiB |
| Another trader's slowest balance read meanwhile | 12.3 s | 68 and 326 ms |
| Its slowest while 54,000 instruments are listed | 24.8 s, and one failed | 105 and 89 ms |
| An empty book | 100 ms | 2 and 21 ms |
| All million levels | Failed | 2.7 s twice, set by the trader's budget |
| A second balance proof | 362 ms | 4 ms (second run) |
| The balances of the trader with the million orders | 439 ms | 617 and 933 ms |

Every other query took 1 to 20 ms in all runs, apart from those that return the whole catalog or all orders.

## Withdrawn orders

| Option | Verdict |
|---|---|
| Infer them in the ledger from 16,384 closures | Impossible: a closure does not name the filter, and a second mass close in the batch records none |
| List their IDs | A million IDs to sort on the matcher's critical path |
| Refuse depth while any is pending | One trader could deny it to all |
| Record the filter in the order changes, which no client sees | Kept: five fields, whatever the count |

The flag is outside the state root. An order withdrawn under rules 2 can still be pending at a snapshot under rules 3, and no ledger node would know it.

## Levels

Each shard keeps the levels of its traders. An undo entry links to the previous change of the same side, so a read of an older batch visits only that side's changes.
Clients page by offset, so the gateway remembers the prices at each `next_offset` that it has returned, and the API is unchanged. Before rules 3 it still scans,
because a ledger node of 0.3.0 has no such query.

I estimated 50 ns per change for a B-tree per side, but its three dependent cache misses took a third of applying a batch. A side is now a list up to 256 levels,
whose address needs no load, and changes are prefetched in groups. That took applying from 109 to 88 ms per batch for 32 nodes (one run each). The index still adds about
a quarter to it, so a replay skips the index until its last readable batches.

## Reservations

`reserved` read all of the trader's own open orders. Each buy's fee is rounded by itself, and the terms of an instrument were on another shard, so the trader's shard could not keep a sum.

| Option | Verdict |
|---|---|
| Sum by instrument without the terms | Exact only for sells |
| The gateway sends the terms, and the ledger caches sums | A trader may run a gateway, and each new instrument needs another scan |
| Matchers record each change of a reservation | A record for nearly every operation |
| Every shard holds every instrument's terms, as it holds the assets | Kept, under rules 3. They are in the state root, so a snapshot from a sibling has them |

Only a trader with about 24,000 orders or more has sums, so others pay nothing for them. They are built by one scan, at its next change or read.
The balances of the trader with the million orders then took 2.6 ms, in one run of the benchmark above.

## Priorities in the gateway

Replays shared the read loop's workers with queries. They now have two queues of their own, and a reply of up to 64 rows is encoded on the loop. In one local run on an overloaded host,
the checker also reported 12 envelopes without an outcome, all of the trader that ran `stream-flood`. By reading, its trading connection had fallen behind and then shared the trader's budget
with 255 others. A stream that has had acknowledgments now goes first within its trader's budget. I did not reproduce that run.

The three read floods of `peak_disruptive_clients`, 10 s each at 250,000/s with escrow, on a quiet 32-core machine. Three alternating runs, p99 in ms. The second
column includes everyone's changes up to 82d3c0d, and default limits that cut `query-flood` from about 470,000 orders to 65,536:

| Flood | Reads: 0.3.0 | After | Settlement: 0.3.0 | After |
|---|---|---|---|---|
| None | 17, 17, 17 | 16, 16, 16 | 260, 258, 261 | 257, 259, 254 |
| Queries | 42, 33, 36 | 25, 24, 23 | 360, 328, 301 | 271, 278, 273 |
| Streams | 372, 337, 338 | 25, 27, 25 | 308, 303, 305 | 278, 281, 277 |
| Market data | 103, 98, 95 | 26, 22, 26 | 264, 264, 261 | 261, 262, 262 |

Nothing failed in any. Afterwards the longest gap was 288 ms, and the gateways peaked at 622 MiB.

One trader's streams can switch on the gateway's cache of whole batches, which triples what the ledger sends. I tried counting traders instead of streams, and reverted it
unmeasured: that cost is fixed, and the cache also serves one broker's many connections after a failover.
