# Clearing: data structures and speed

The budget is 15 ms on four cores for 50,000 operations, with one account in 70% of the fills. Figures are medians over batches of
`go test ./internal/exchange -run xxx -bench ApplyBatch/peak -cpu 4 -benchtime 25x` on a 32-core AMD EPYC (Zen 5) VM. Other jobs ran
at the same time (load average 15 to 70), and one binary varied by up to 40% between runs, so only alternating runs are compared.

## Design

- Each trader owns its balances and orders, and each instrument its book. Counting sorts route book changes and executions between
  the parallel phases. No lock is taken, and task boundaries reach no output.
- A book side is a sorted slice of levels. A batch's new levels are merged in one pass, so wide price ranges cost no quadratic moves.
- The self-trade check needs an account's best price under arbitrary removals. A cached best price with a rescan is quadratic when
  orders are cancelled best first, so each (account, instrument, side) has an intrusive pairing heap.
- The fee rule uses an order's cumulative notional, which can overflow for a sell that fills far above its limit. An order stores only
  what it has overpaid through rounding.
- A snapshot stores orders by age and no books. Slot numbers and hash seeds therefore reach no output, and the slot allocator could
  later be replaced without changing a byte.

## Roofline

The first version took 22 ms. Its profile was flat over first accesses to tables, orders and levels. A dependent cache miss costs up
to 525 ns on this VM, against 10 to 33 ns when many overlap ([memory-latency.md](memory-latency.md)). An operation touches about
20 cache lines. With an estimated 250 ns of decoding, encoding and hashing, the floor is near 0.5 us per operation, or 6 ms on four
cores. The result is 1.0 us (49 ms on one core).

## Attempts

Three alternating runs of each step:

| Step | Commit | ms |
|---|---|---|
| First version | 6ac67d3 | 22.2, 22.6, 23.5 |
| Huge pages | 0d099fd | 21.2, 19.4, 20.9 |
| Prefetch in groups of 64 operations or executions, and one book ahead | ac56c61 | 14.6, 17.7, 15.6 |
| Close orders worst price first; prefetch postings; decode in place | 9fc3721 | 15.1, 13.8, 13.5 |
| Encode a task's sections without waiting for the hot trader's fills | d64e993 | 13.0, 15.6, 13.6 |
| The same, with the built-in map instead of `indexTable` (it cannot be prefetched) | not kept | 19.5, 17.7, 18.8 |

The gain of d64e993 is within the noise. Switching single changes off in alternating batches of one process separated the parts of
9fc3721: closing the worst price first took the fill phase from 7.2 to 5.1 ms, and prefetching postings took the encoding phase from 4.0
to 2.6 ms. Decoding in place gained 0.6 to 1.1 ms in three alternating runs.

Two guesses were wrong and were reverted:

| Guess | Before (ms) | After (ms) |
|---|---|---|
| Streaming all of a busy trader's tables beats prefetching per operation (measured with the posting prefetch added) | 19.7, 18.1, 18.0 | 20.0, 18.3, 19.7 |
| Halving the load factor of the order tables shortens probes enough to pay | 17.2, 15.7, 18.8 | 18.7, 16.5, 18.4 |

## The hot trader

A trader's operations are serial, because each can change what the next may spend. The hot trader sends about a quarter of them. At
200,000 operations on eight cores its two tasks took 41 of 57 ms. A profile of only those tasks showed 14% in one load: the next link of
the free list of order slots. A sweeping cursor (3631ef2) took its first phase from 29 to 21 ms in one run each, and the four-core peak from
18.2, 16.0, 17.1 to 16.2, 15.9, 16.7 ms. It costs up to a third more slots.

That trader remained the limit until [a later redesign](parallel-clearing.md).

## Second pass

[Speculative clearing](speculative-clearing.md) took most of this work off the critical path, so total CPU time became the aim. A matcher spent 1.3 us per
operation and the benchmark 0.9 to 1.1, with the same shares per phase. Evicting the caches before each batch changed nothing (14.8 ms either way), because
generating a batch already does.

Runs of one binary differed by up to 60%. Comparisons became usable when the variants ran together and were stopped and continued in turn every 0.5 s.
Each row is one such comparison, in ms on one core:

| Change | Case | Before | After |
|---|---|---|---|
| Index tables with tags in 32-byte buckets instead of linear probing; both sides of a heap in one bucket | `peak` | 57.3 | 54.6 |
| One call per prefetched range; prefetch passes over lists by kind | `peak` | 54.6 | 51.9 |
| Cache level indexes; prefetch removed entries and instruments | `peak` | 51.9 | 49.8 |
| Validate and list participants in parallel | `peak` | 49.8 | 48.6 |
| A stack of free book entries instead of a linked list (four cores) | `hot_instrument` | 21.9 | 19.7 |
| Stop streaming a busy trader's order slots (four cores) | `peak` | 18.9 | 18.0 |
| Search levels from the best price; prefetch envelopes | `five_million_orders` | 60.3 | 57.7 |

These measured no gain and were not kept: routing in parallel (19.1 against 18.9 ms), twice the tasks, prefetch groups of 32, and building orders and
book changes in place.

Three comparisons with release 0.1.0 on four cores, at load averages of 10 to 108. They include the separate commit, which by itself added 3 to 14%.

| Case | Release 0.1.0 | Now | Now, until the result |
|---|---|---|---|
| `peak` | 18.5, 20.9, 16.6 | 16.6, 20.6, 15.5 | 14.7, 18.9, 14.0 |
| `ten_times_the_operations` | 147, 138, 129 | 114, 126, 106 | 98, 112, 94 |
| `single_signature` | 20.4, 21.7, 18.5 | 19.7, 21.0, 17.8 | 18.4, 18.9, 16.3 |
| `hot_instrument` | 26.5, 21.4, 19.0 | 16.2, 18.2, 13.7 | 14.5, 16.2, 12.8 |
| `five_thousand_ticks` | 21.4, 17.6, 17.3 | 21.2, 17.3, 17.2 | 18.8, 15.8, 16.1 |
| `five_million_orders` | 27.2, 21.5, 19.9 | 20.9, 17.7, 19.3 | 19.4, 16.0, 17.4 |
| `idle` | 0.37, 0.42, 0.39 | 0.60, 0.49, 0.46 | 0.59, 0.48, 0.45 |

The budget is still missed. The profile is flat: stalled prefetches take 11%, and no other line more than 4%. With 5 million orders, the slowest batch of a run
took 210 to 250 ms, and the profile attributes that to copying lists as they grow. Paged lists would avoid it, and were not built.

## Costs that one trader could impose

The first version scanned a trader's orders for each cancel-all, and whenever one of its orders expired. With a million open orders a
scan reads 80 MB, and a few operations could trigger it in every batch. Both now use indexes with lazy deletion (bba30e9), whose rebuilds
are paid for by the orders placed since the last one. Traders who use neither feature pay nothing.
