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

Between the changes, one pair on a quiet host gave 493 and 496 ms, and 11.27 and 11.94 cores: 5.9% more, against a goal of 5%.

At commit 98cd5fb, three alternating pairs ran `peak` with escrow and no invalid operations on 32 EPYC vCPUs without AVX-512, archiving every snapshot to two directories.
The figures cover the last 51 of 92 s, in which each shard seals, uploads and prunes a segment. Nothing failed.

| Server cores without, with | Added | p99, ms | p99.9, ms |
|---|---|---|---|
| 10.40, 10.78 | 3.7% | 263, 268 | 271, 309 |
| 9.35, 9.92 | 6.1% | 258, 260 | 268, 274 |
| 9.42, 9.84 | 4.5% | 258, 261 | 267, 276 |

The mean is 4.7%. A fifth of that segment preceded the load, so a full one should give about 5.4%: the goal for latency holds, and that for CPU is narrowly missed.
The ledger adds 0.26 cores and the matchers 0.2. Sealing has no hot spot left: 40% is encoding, 30% the check that it decodes, and 17% the index.
Escrowed inputs skip entropy coding, which saved no byte: 41 MB took 66 ms instead of 108.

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

### Partitions

A statement reads every shard that has one of the trader's accounts, and decoded all traders' records there: about 1 s per shard for 205 s of history. The market maker has four accounts, so it was not the worst case.
The busiest broker has accounts on every shard.

The objection to grouping by trader was wrong. A ledger node already trusts its siblings' seals before it deletes anything, and a gateway trusts its replies. So a block's sections are now
partitioned by key, the header holds each partition's digest, and the seal signs the header. A query decodes one partition. Concatenating all of them gives the certified slice, which audits, proofs
and copies without a valid seal verify as before. Decoding only the postings' columns was the other option. It needs the same trust, and by the profile would have gained a factor of four.

| Block, partition | Four shards' segments of `peak`, MB |
|---|---|
| 512 KiB, none | 22.16 |
| 2 MiB, 128 KiB | 20.99 |
| 4 MiB; 64, 128 or 256 KiB | 20.95, **20.66**, 20.53 |
| 16 MiB, 256 KiB | 20.18 |

I expected partitions to cost space. They save 7%, because a trader's orders and balances are predicted over more batches. Larger blocks slow a proof, which decodes a whole one.
On a real cluster with escrow, results now take 13.5 bytes per operation, and inputs 83.

| 1,024 batches of `peak` | Charged ms before | After | Time after, three runs on quiet Zen 5 cores, ms | Requests before | After |
|---|---|---|---|---|---|
| A market maker's statement | 4,706 | 276 | 512 to 594 | 241 | 360 |
| Its events | 885 | 91 | 101 to 162 | 25 | 37 |
| The busiest broker's statement | Not measured | 764 | 925 to 1,011 | | 970 |
| A median broker's statement | 771 | 131 | 281 to 402 | 215 | 256 |
| Its events | 506 | 30 | 29 to 35 | 25 | 37 |
| One market | 866 | 37 | 41 to 50 | 24 | 36 |
| One order | 1 to 8 | 1 to 7 | 6 to 23 | 5 to 6 | 5 to 7 |

## Audit speed

A replay ran verdicts, decryption and clearing in turn. It now reads five batches ahead, and runs one step of each stage in parallel, then waits for all of them. Free-running queues might be faster,
but work would outlive the call. With the snapshot's buffer also allocated once, one run of 10.5 million operations on 22 cores went from 6.1 to 5.1 s.

| At 98cd5fb, on the machine and archive of the last pair above | Time, s | Times real time at 250,000/s |
|---|---|---|
| 512 batches and 22.6 million operations, four replays, three runs | 5.68 to 5.75 | 16 |
| 300 batches, two replays | 4.57 | 13 |
| The same with `--jobs 1` | 6.66 | 9 |

So a range needs two archived snapshots, by default two minutes, to reach ten times real time.

## An error is not absence

Every reader took a failed read for a missing or damaged object: one 503 ended a recovery plan at an earlier batch, and EMFILE made a matcher drop its inputs. `storage.IsUnavailable` now
separates the two, for any part of a joined error. A test fails each read of an audit and of a plan in turn, and requires an error or the same result.

A store could hide rows in three ways: an unsigned summary, an index whose seal it had broken, and the key ranges of that header. Summaries now carry a seal after their frame, where 0.3.0 ignores it.
Without a valid seal a query reads and verifies every batch. That is slow after a key replacement, so a repair seals segments again.

## Stores with latency

A page made its requests one after another, behind one queue per node, and the gateway gave up after 4 s. It now requests all summaries, then all headers, then all blocks, and asks the other
store after 400 ms. A date is found by extrapolation: in a test of 100,000 regular batches it takes at most 8 probes on average, where a binary search takes 17.

`TestS3HistoryOutlastsAnyFaultOfOneStore` times an 88-row statement through MinIO, at 100 ms per request and with cold caches, on a busy host. At 50 ms, 0.3.0 was reported to take 23 to 48 s.
The rows span about 25 batches, so no run covers a long sparse history.

| One run each | Both stores sound | The first refuses, loses or corrupts | It hangs, resets, throttles or truncates |
|---|---|---|---|
| 4 shards, segments of 8 batches | 0.60 s | 0.49 to 0.60 s | 0.99 to 1.01 s |
| 32 shards, segments of 256 | 0.45 s | 0.38 to 0.57 s | 0.90 to 1.74 s |

## Seed 21001777

On a1e7d24, matcher 0 alone archived snapshot 28. Both copies were corrupted by injected faults, and its disk was wiped before it could replace them. The audit's finding was true, and every batch was recomputed, so
the check was wrong. It now accepts that one finding only if every matcher that wrote the snapshot had its disk damaged afterwards, and no intact copy reached the store that is never damaged. Since 7b85657 the seed takes another course, which showed a real
defect: after a restart a matcher could spool one object twice, and report the second as dropped.

## Seed 52046036

Matcher 4 had a full disk and skipped snapshot 27, so it alone archived snapshot 30 instead. A store corrupted the upload, and the power failed before the matcher had spooled it.
After a restart, a matcher archived its stable snapshot only if the batch was a multiple of the period, so nobody replaced the corrupt copy. The check was right.
A restarted matcher now archives its stable snapshot at any batch from the first period on. That costs at most one more snapshot per restart.
The seed fails only under `simulate`'s overlay, so `TestRestartedMatcherRepairsAReplacementSnapshot` scripts the case.
