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

Since d450ecc small slices travel with the certificate, and matchers hear of every fourth batch. With two gateways a
node then handles about 7.5 messages per batch instead of 14, and its timer no longer fires while batches arrive (c0a178c).
That moved the context switches per node and batch less than we expected: 32 after the first change and 29 after the
second. Half are the Go runtime's monitor thread, which every timer and sync wakes, and 3.5 are the sync itself.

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

That only moved the limit to 256 MiB, and a test with a 300 MiB slice never settled. Bounding the batch instead would
have meant deferring expiries and fills, which changes the clearing rule. Both limits were removed (acbcc9a). The header
does not state a slice's length, so the bound against a lying matcher is now the length that f + 1 matchers have offered.

## Bytes that crossed the network needlessly

We found these by reading the code after the runs at 1,000,000 operations/s. The counts follow from the protocol and
are asserted in `fetch_test.go` and the gateway's `replay_test.go`.

| Path | Before | After |
|---|---|---|
| Matcher to node, when the push takes 33 ms | 3 copies: the certificate overtook the push and caused a fetch, and a second after 15 ms | 1 (d450ecc) |
| Matcher to node, when the matcher is among the slowest two | 2 copies | 1, if the node's refusal arrives first |
| Ledger to 8 gateways | 8 copies of every slice | Each trader's sections once (9b9bc31) |

The duplicates competed with the first copy, which is a likelier cause of the 26 ms above than slow start.

Filtering cost the gateways their cache of whole batches, which had served the clients of a failed gateway. Reading for
each of them would be 32 queries per client. Fetching whole batches on demand was considered; letting streams share
one read removed the cache altogether. A resume now needs every shard to be reachable.

Once matchers computed the result before the close, we moved the push there too (894771a), and then reverted it. It
showed ledger operators the likely clearing prices while reveals could still be withheld, and on one machine the median
`ledger_assemble` was 0.1 ms either way. It could hide up to 20 ms of the transfer on slow links, which we did not measure.

Not built: striping a slice over matchers, because the receiver's link is the narrow one and the slowest stripe would
decide; and syncing the slices before the certificate, which needs a second sync just when matchers sync their votes.

## Decoding and cache misses

Slices of the `peak` workload at 50,000 operations per batch, with the caches evicted before each batch. Median
milliseconds of 80 batches, as the range over three or four runs on the shared machine:

| Step | Hot node, 467 KB: before | After | Typical node, 92 KB: before | After |
|---|---|---|---|---|
| Validation, now including the summary | 1.5 to 1.7 | 0.8 to 1.2 | 0.43 to 0.51 | 0.27 to 0.33 |
| Apply | 9.7 to 13.5 | 3.9 to 5.0 | 2.1 to 2.3 | 1.2 to 1.5 |
| Encoding a snapshot, two samples | 27, 31 | 19, 20 | 22, 44 | 8, 16 |

Validation now finds record boundaries by counting varint ends eight bytes at a time. We expected a factor of five and
got two. A separate pass for the gateways' summary would have used up that gain, so both share one pass. Apply queues
64 decoded records and prefetches their slots, which a built-in map does not allow (b884ff1).

Reusing the protobuf messages cut the allocations of `BenchmarkEncodeDeliveries` from 12,673 to 1,679, but its time only
from 7.0 to 6.5 ms. The encoding now runs during the ledger's sync instead.

These changes were not isolated in a whole-cluster run. Three alternating pairs of `peak` runs coincided with a load
average of up to 107, and 16% to 89% of the operations failed on both sides.

## Attempts without a gain

| Attempt | Result |
|---|---|
| Pre-written log files. Median time for 32 concurrent syncs of 130 KB, ext4 without a journal, two runs | Append 11.6 and 8.3 ms; pre-written 7.4 and 8.7; with `O_DIRECT` 5.9 and 9.6. Within the noise, for twice the writes |
| 5 ms of timer slack for the runtime's monitor thread, idle | 30 to 20 context switches per node and batch, but 0.39 and 0.40 cores against 0.39 and 0.36 |

## The status of an order

The gateway read every section of the trader, newest first, so an unknown ID cost the whole history.
`go test ./internal/ledger/history -run '^$' -bench .` times the ledger's part for 300 orders per batch, in ms:

| Batches | Every section, as before | With order ID ranges in the index |
|---|---|---|
| 150 | 2.0 | 0.009 |
| 3,000 | 47 | 0.34 |
| 54,000 (3 hours) | 1,057 | 6.4 |

What remains is one index file per 256 batches. Random IDs gain only the saved transfer. A Bloom filter would cover
them, but the hot node ends 4 million orders per block, so each lookup would read megabytes per block.

## The hot shard, with parts

Rules 2 spread a busy trader's events over the shards. Bytes per batch of the `peak` mix on one of 32 nodes, and the median
milliseconds of each step on one thread, at a load average of about 45:

| Operations/s | Node | KB | Hash | Validate | Sync | Index | Apply |
|---|---|---|---|---|---|---|---|
| 250,000 | Shards 0 to 2, with the hot trader | 175 | 0.7 | 1.0 | 1.1 | 1.7 | 2.8 |
| | Shards 20 to 22 | 126 | 0.6 | 0.8 | 0.9 | 1.6 | 1.8 |
| 2,000,000 | Shards 0 to 2 | 1,031 | 1.9 | 4.5 | 1.6 | 6.8 | 10.5 |
| | Shards 20 to 22 | 853 | 1.8 | 4.8 | 1.5 | 8.2 | 7.7 |

Only the first three precede the announcement. In one cluster run with escrow at 250,000 operations/s, on an otherwise idle
32-core VM (c3f29e9), the median `ledger_durable` was 8.4 ms over all nodes and 9.9 ms on the slowest. So we did not build
the alternative, which was to commit a large slice in pieces.

## Opening the log

After every node was killed at the peak, the hot node needed 2.4 s to open and the others 1.1 s. The first proposal was to
write extra local snapshots. But a start decoded each record three times (index, validation, apply), and reread a segment of
up to 64 MiB from the disk, on 32 nodes at once. With the index built in the background, the overdraft check inside apply
and segments of 8 MiB, the times were 0.73 and 0.61 s (893c940, one run each). We did not time the three changes apart;
offline, the index took 0.3 s of 210 batches and the validation 0.2 s.

## A profile of all 32 nodes

`perf` over every ledger process at 250,000/s on a busy host: apply 24%, the index 10%, validation 9%, Merkle hashing 4%, the log 4%, encoding snapshots 2%, and the kernel 31%. There were 95 context switches
per node and batch, and the runtime's monitor thread took 13%, which the profiler inflates. Nothing dominates, and the largest part waits for memory.

`BenchmarkProcessBatches` runs the 32 nodes' work on one thread. Milliseconds per batch at 250,000/s, with the variants side by side on a busy host, three runs:

| Each after the previous | Validate | Index | Apply | Verdict |
|---|---|---|---|---|
| With the [levels](depth.md#levels) | 22, 24, 19 | 34, 37, 30 | 85, 91, 79 | |
| One-batch orders in a table of their own (e837276) | 23, 25, 18 | 34, 37, 28 | 86, 93, 72 | Reverted: about 3% relative to validation, for 100 lines |
| Order sets stored by shard, and whole slots prefetched | 23, 23, 18 | 35, 34, 28 | 82, 82, 67 | Kept: about 3% |
| The index's input collected during validation | 24, 26, 20 | 13, 14, 12 | 80, 84, 73 | Kept |

The last change about pays for the levels. Against 0.3.0, the sums were 96, 138 and 138 ms before and 96, 121 and 130 after; at 1,000,000/s, one run, 556 and 565.
On a quiet machine, for 12 s at 250,000/s, the 32 nodes used 1.38, 1.20 and 1.27 cores in 0.3.0, and 1.24, 1.26 and 1.18 after. So the ledger contributes almost nothing to the target of six cores.
It still syncs once per node and batch.

## Snapshots as patches

At the peak a node's snapshot has 3.6 MB, beside 19.5 MB of log per interval, and only 16% of its rows differ from the previous one's. Snapshots above 256 KiB are now paced patches of a base. With one base, one damaged
file would have cost both retained snapshots, so two series alternate. Offline, eight consecutive snapshots of one node took 3.6, 3.6, 0.65, 0.65, 1.0, 1.0, 1.3 and 1.3 MB: 46% of whole ones.
A restore took 29 to 60 ms, against 26 to 84 from a whole file, on a busy host. Encoding and hashing still cover the whole state, because each snapshot's salts are new.

## Orders that end in their own batch

Applying a batch to the three replicas of every shard cost about twice as much as clearing it once. A section's new orders now wait in a list, and only those that are still open
at its end reach the trader's tables and the depth index. A holding's search starts at its asset's ID, which is exact for an account that holds every asset.

`BenchmarkProcessBatches/250000`, both versions at the same time on a busy host, one run: 71.0 against 55.4 ms per batch. The unchanged stages differed by 10% in the same run, so the gain is 13 to 22%.
The two changes were not measured apart. What remains is flat; the depth index is a quarter of it.
