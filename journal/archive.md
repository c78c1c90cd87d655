# The archive

The ledger wrote 103 bytes per operation and never pruned, and a matcher kept one minute of inputs.

## Result encoding

The goal was 15 bytes per operation. These rows are from `peak`, cleared offline, for the slices alone.

| Encoding | Bytes per operation |
|---|---|
| As certified | 29.5 |
| Zstandard, fastest level | 22.1 |
| A column per field, as differences from predictions, in blocks of 16, 32 or 64 batches | 14.2, 13.8, 13.5 |
| Also unchanged book levels as references (-1.0), and one flag for a fill that matches its order (-0.8) | 12.3, 12.0, 11.8 |

3.5 bytes are envelope ID prefixes, which are hashes. Larger blocks gain little and slow a sparse read, so a block has 512 KiB. Whole segments, with certificates and indexes, take 13.3 bytes offline
and 14.5 on a real cluster, where withheld envelopes have outcomes but no operations.

Each shard's segment repeats the certificates, so that a node can verify and prune without depending on other shards. That costs 0.4 bytes per operation at the peak, but 18 KB per batch on an idle network.

## What allows a deletion

Reading an object back after its upload is not enough: pruning follows days later, and the object may be gone. So each replica reads it again directly before it deletes.
Decoding it on all three replicas would take about 0.3 cores at the peak. Ledger nodes are trusted not to lie, so the writer decodes it once and signs it, and the others check that signature.
An unsigned copy is decoded and checked against its certificates.

Uploading keeps no local state. Each store has a progress object per shard, which also tells a wiped node what not to backfill, and makes a new store fill itself.

## Inputs

Holding back a matcher's logs during a store outage would lengthen its restart, which reads the whole chunk log. Sealing every segment on disk first would add 13 MB/s of writes.
So a matcher uploads from its logs, and spools only what is 10 s overdue. A snapshot becomes stable only after the segments before it are uploaded, spooled or dropped.

The first version expected a key record for every escrow batch. An empty batch had none, so every matcher recorded a gap, which the simulator's final audit found.
Omitting absent keys would let a matcher with a damaged key log overwrite a good object. An empty batch now logs an empty record.

## CPU time

| Sealing one shard's segment at the peak, three alternating runs | Before, ms | After, ms |
|---|---|---|
| Compare the decoded blocks with the history instead of verifying and indexing them again, and parse each record once. Two threads | 769 to 947 | 554 to 604 |
| Reuse the prediction tables, and shorten the varint paths. One thread | 588 to 801 | 427 to 477 |

Before both changes, three alternating pairs of `peak` ran for 18 s with segments shortened to 48 batches. Other tenants overloaded the host.

| No archive: p99, server cores | Archive | Seconds that the vCPUs waited |
|---|---|---|
| 522 ms, 10.9 | 1,741 ms, 12.7 | 7, 142 |
| 6,529 ms, 12.7 | 12,747 ms, 11.8 | 653, 715 |
| 566 ms, 10.9 | 563 ms, 11.8 | 49, 45 |

Between the changes, one pair on a quiet host gave 493 and 496 ms, and 11.27 and 11.94 cores: 5.9% more, against a goal of 5%. The second change should save about 0.18 cores, which no cluster run has confirmed.

## History queries

With pruning, 10 of 300 simulator seeds timed out in the client's final replay. Each store request was charged 4 ms against a budget that stands for CPU time.
Each block was also a request of its own, and each shard ended its page at another batch, so the gateway discarded what the others had read beyond it.

| 1,024 batches of `peak` | Requests before | After | Charged ms before | After |
|---|---|---|---|---|
| A broker's events | 100 | 27 | 869 | 494 |
| A broker's statement | 424 | 212 | 1,979 | 728 |
| A market maker's statement | 682 | 243 | 5,873 | 4,692 |

A request is now charged 0.3 ms and reads 1 MiB of blocks, and pages end at multiples of 256 batches. I expected the aligned pages to save CPU time too. They did not: on a local directory the last row took 3.8 s in
the one run before, and 5.6 s in each run after, on a busy machine. Three quarters of it is decoding. Grouping a segment by trader would avoid that, but a read could then not be verified against the slice root.

A summary per 64 segments lets a rare trader's scan of 65,536 batches make 4 requests instead of one per segment, 256.
