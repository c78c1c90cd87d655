# The ledger's commit path

Unless stated otherwise, figures are from a 32-core Zen 5 VM that was also running other jobs (load average 25 to 90).
Compare only figures within one table.

## One log per node

A log per replica would need 96 syncs and certificate checks per batch on 32 nodes. We store one record per node, with
all of its shards, which needs 32. The cost is that a node's replicas advance together. A node that cannot obtain one
shard stalls its other two, but then that shard has no reachable copy and the watermark has stopped anyway. We chose by
counting and did not build the per-replica variant.

A node takes pushed slices from one matcher and fetches at once if the certificate arrives first. We expected that in 2
of 7 batches, because the fastest five matchers make the certificate. It was 29% to 47% of batches. The median
`ledger_assemble` is 0.1 ms on one machine, so we did not add a second subscription, which would double the bytes.

## Where the time goes

One batch at 150,000 operations/s, replayed from real logs, median milliseconds:

| Node | Slice bytes | Certificate | Merkle hashing | Validation | Apply |
|---|---|---|---|---|---|
| With the hot account's shard | 248 KB | 0.22 | 0.19 | 1.6 | 6.0 |
| Typical | 76 KB | 0.20 | 0.06 | 0.47 | 1.6 |

Hashing is cheap enough for the event loop, which spares the assembly any asynchronous state. Apply runs after the
announcement. Validation has to decode every record to reach the postings, and was the hot node's largest serial cost
besides the sync. It now runs during the sync (23852e3). `GOMAXPROCS=2 go test ./internal/ledger -run xx -bench Commit
-benchtime 40x`, three alternating runs, milliseconds from message to announcement:

| Filled orders in the slice | Validate, then sync | Concurrently |
|---|---|---|
| 0 | 0.70, 0.70, 0.88 | 1.09, 0.88, 0.83 |
| 3,000 | 2.37, 1.98, 1.91 | 2.01, 1.39, 1.45 |
| 15,000 | 5.09, 5.29, 4.54 | 3.38, 2.95, 3.30 |
| 60,000 | 14.1, 13.7, 12.5 | 9.33, 8.87, 9.35 |

The price is one more thread wake-up for an empty batch, and that an invalid certified batch reaches the log. The replay
at start therefore validates too.

At 1,000,000 operations/s on separate machines the hot node's means were 26 ms for assembly, 19 ms for the commit (36 ms
in an earlier run, before this change and others) and 72 ms for apply. Apply is single-threaded, mostly lookups in the
order map, and would fill the batch interval at about 2.7 million operations/s. We did not find out why the transfer
takes 26 ms; TCP slow start after 200 ms of idleness is an untested guess.

## Idle cost

32 idle nodes use about 0.5 cores. Sending each node the certificate from 3 matchers instead of 7 (3671711) removes 640
messages per second, but its effect on CPU was below the noise (0.51 before, 0.58 after, one run each). What remains per
node and batch is a sync, a certificate check and nine announcements.

## Reads

Reads first shared one queue with apply. A page of open orders sorted the trader's whole book, so a flood of such queries
could have filled the window of unapplied batches on all three replicas. Reads now enter that queue one at a time per
kind, and a page keeps only the lowest IDs (d6c95d7). `BenchmarkReadOpenOrders`, one run each: a page of 100 from 10,000
orders went from 1.2 to 0.25 ms, and from 1,000,000 orders from 185 to 37 ms.

An independent check then found history reads failing on a small cluster with one live replica. A page sent one query
per shard, each reading the same records; the hedge repeated them; and an "unavailable" reply was retried without delay,
which used up all attempts. Shards with the same hosts now share a query, a node ignores a repeated query that it has
queued, and retries wait once every replica has been asked.

## Slices above the frame limit

Splitting a bundle by shard assumed that one slice fits in a 32 MiB frame. Three traders on one shard that each cancel a
million orders break that, and a batch that cannot be sent stops settlement for good. Sending all fragments at once would
overflow the 64 MiB send queue, so the receiver requests them one by one (5f96b65).
