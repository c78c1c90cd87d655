# Snapshots beside deep books

## Problem

On 0.5.0, `deep_books` had a p99 of over 2 s, and a matcher's RSS reached 10.7 GiB. Balances were already [saved one by one](checkpoint-cost.md), but orders were not:

- A batch copied **all** orders of each trader that it changed first after a snapshot or checkpoint. Market makers hold most orders and act in every batch, so the next batch copied most of the books, on all seven matchers at once.
- A ledger node encoded all orders of such a trader while it applied that batch. All replicas capture the same batch, so their turns did not help. Its buffer also grew by copying, between two batches.
- A patch found nothing after a removed order, so each checkpoint was encoded up to three times and written whole.
- Each order was a salted leaf of the shard's tree, which takes three SHA-256 blocks for 20 bytes.

## Changes

`BenchmarkDeepBooks` has 3 million orders. Old and new ran alternately, three times each, on four cores of a busy machine. Each row depends on one change only, except the encoding's.

| Change | Measure | Before | After |
|---|---|---|---|
| A snapshot shares the order slots, and a batch saves each order before its first change | The batch after a snapshot, minus the one before, ms | 23, 25, 44 | -1, -5, 24 |
| A radix sort, and varints written together. The encoder now also does the copying | Encode, ns per order | 124, 119, 104 | 90, 74, 69 |
| Under rules 5, 64 orders share a leaf. No proof shows an order | Hash the shards, ns per order | 269, 287, 232 | 138, 113, 91 |
| A patch indexes a long piece once its content has moved | A patch after 11 batches, bytes per order | 18.6 | 1.9 |
| Restore sorts by radix, and prefetches the orders of a book | Restore, ns per order | 541, 383, 254 | 250, 188, 218 |

A ledger node now saves single orders too, encodes a large trader in steps, and collects the result in blocks of 2 MiB. In `BenchmarkSnapshots/orders`, with 4 million orders in the network,
its slowest commit fell from 144 to 16 ms and its slowest read from 186 to 25 ms, in one run each.

A heap profile of `million_traders` on separate machines showed 263 MB of copied traders per snapshot or checkpoint, and copies of the admission state in every 4.2 s, even without a checkpoint.
A reader now takes an unchanged small trader from the live state, under that trader's lock, and the admission state copies its traders only when one changes. Those two were not measured again.
A lock per page of 64 traders would take no memory, but a preempted reader would then hold up almost every batch.

Removing any one of the eight calls that save an order fails a test. My first faster restore relied on its tasks being in trader order, but they are in order of weight, and no test noticed. `TestRestoreKeepsThePriorityAmongLargeTraders` does now.

## The whole workload

`deep_books` ran once per column on one machine with 32 vCPUs and AVX2, without a violation. The same traders leave 8.3 million orders in the exchange alone, so this workload stays below ten million.

| | c0d0fc47, 200 ms | 71779f69, 200 ms | 50 ms | 200 ms with faults |
|---|---|---|---|---|
| Time that the vCPUs waited for the host, s | 104 | 13 | 1,313 | 1,002 |
| p99 of phases 2, 3 and 4, ms | 380, 489, 837 | 287, 434, 315 | 5,456, 4,374, 2,204 | 373, 850, 1,186 |
| Failed in the last phase | 0 | 0 | 42% | 0 |
| Longest gap in the last phase, ms | 692 | 237 | 184 | 361 |
| p99 of reads there, ms | 1,966 | 67 | 242 | 291 |
| p99 of clearing there, ms | 434 | 77 | 124 | 236 |
| A matcher's peak RSS after phases 3 and 4, MiB | 2,829, 4,709 | 2,577, 3,769 | | 2,659, 3,820 |
| RSS per order added between them, bytes | 560 | 360 | | 350 |

The second column meets the targets, in one run instead of three. Its third phase has one second with a slowest operation of 630 ms, whose cause is not known.
The host starved the last two runs, so they neither meet nor refute a target. The 50 ms run was overloaded from its second phase on, before the books were deep.
The faults were one replica of every shard down, a matcher killed at 72 s and another wiped at 76 s. They were ready and had caught up after 13.2 and 16.7 s. A matcher votes before its replay ends, but the report lacks that time. The slowest restore of a stored state took 3.1 s.
A repetition was starved too (1,251 s of waiting): 11 to 18% failed in each phase, the longest gap was 555 ms, and the matchers caught up after 16.2 and 19.2 s. Commit cd21ad5f has the script.

Apart from snapshots, clearing 20,000 operations takes 28 ms of CPU time beside 0.8 million orders and 55 ms beside 8.3 million. Level searches and the large traders' filter indexes grow most.

## Not done

| Option | Why |
|---|---|
| Copy pages of orders on write | By estimate, cancels at random would touch every page within seconds |
| Fewer snapshots for a larger state | A ledger node does not know the size of the whole state, and its downloads, the archive's stride and a recovery's resume batch all assume every multiple of the interval. So the share of a core still grows with the state, and the operator chooses the interval |
| Encode and hash on a thread of low priority | By reading: a garbage collection must stop that thread, so a busy machine would stall every other one |
| Interleave the level searches from 128 levels on, or search eight ways | Searching takes a fifth of the clearing with 2,000 levels. Those saved 9 and 10% of applying the changes, in one run each, which is about 2% of the clearing |
| A new stored form | No snapshot, checkpoint or patch needed one. Only the roots of rules 5 changed |
