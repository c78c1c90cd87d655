# Closing a million orders

One `cancel_all`, expiry or dead-man switch on 1,048,576 orders stopped settlement for 4 to 7 s. Every role did work for each order in that batch.

| Option | Decision |
|---|---|
| Lower the open-order limit | It avoids the problem, and breaks traders who use today's limit. |
| One compact record with the filter | The ledger, both SDKs, the FIX bridge, the console and the checker would each evaluate filters. Older clients would need the expansion anyway, and no record would say what became of one order. |
| Drop orders from the books lazily, when they reach the top | In a thin book they are all at the top, so the worst case stays. |
| Take the orders out of the books at once, and close 16,384 in each batch | Chosen. Only clearing changes. |

The cost falls on the trader who caused it: its IDs and funds stay in use for up to 13 s. Traders with at most 16,384 orders see no change.

Leaving the books is still linear in the orders. `BenchmarkMassClose`, with random IDs and prices, one run each on eight cores of a busy Zen 5 machine:

| Version | First batch, ms | Slowest later batch, ms |
|---|---|---|
| Withdrawals as 40-byte book changes; a binary heap; a map lookup and a swap for each index list | 304 | 46 to 52 |
| 4-byte withdrawals; a 4-ary heap; stored list positions with tombstones | 65 | 27 to 39 |

The guess was that the random accesses to the books would dominate. The profile instead showed page faults on new buffers, which is why the smaller message mattered.

The index behind `cancel_all` used to be built on demand and rebuilt when stale, each time in one batch. A trader with more than 65,536 orders now always has it, and it is never rebuilt.

That index was first a map of slices. The benchmark used one account, and so missed that a trader with 4,096 has a map entry and two allocations for nearly every order. It now consists of
linked lists in one array. `BenchmarkLargeTrader` gives the median batch, in three alternating runs on four cores of a heavily loaded machine:

| Index | Opening 65,536 orders, ms | Closing 16,384, ms |
|---|---|---|
| A map of slices | 235, 206, 167 | 13.6, 14.3, 15.7 |
| Linked lists; hash tables read a group of keys at a time when they grow | 72, 73, 147 | 8.4, 8.8, 9.1 |

The slowest batch, in which the trader's tables double, still took 139 to 596 ms there.

A withdrawal has no rollback. If speculation needs one, that trader and the auctions wait for the close. Closing a withdrawn order does have one, and it had a bug: after a restore such an order has
no book entry, and the rollback dropped it. The speculation test missed that, because it restored its replica only at the genesis.

For a million *fills*, see [fill-limit.md](fill-limit.md).

## Distinct prices

The figures above used 5,000 prices. With a price for each order, every removal searched a 32 MB list of levels, one cache miss after another. `BenchmarkLargeState` replaced the earlier
benchmarks: it times each operation beside a million orders with random IDs and prices. These are single runs on a host with a load of 15 to 85, so only factors count. In ms until the result:

| Action, in one book | Before, eight cores | After, one core |
|---|---|---|
| `cancel_all` | 1,826 | 174 |
| 65,536 new orders | 595 | 122 |
| The slowest batch of the growth to a million, with its commit | 350 to 765 | 226 to 282 |
| 65,536 orders that cross the trader's own | 277 | 53 |
| One lot that crosses every level | Not measured | 7 |
| One order that sweeps them all | 2,022 (in 3,000 books) | 400 |

| Change | Why |
|---|---|
| Binary searches advance in groups, one step at a time, and a withdrawal's run on several cores | Their misses overlap. Sorting the orders by price instead needs new memory, whose page faults cost more, and an outlier defeats a truncated radix key. |
| Book entries are paged | Growing one array copied 64 MB several times. |
| A trader's consecutive fills of resting orders share a message, even across accounts | A sweep sent 56 bytes per fill, twice. Posting now decodes those records instead. |
| Parts and order changes are lists of pieces | They were copied three times before the slice. |
| A large trader's self-trade heaps are joined in runs of 16 | Runs of 128 gave only 149 ms: with 4,096 accounts, half of the orders were still in their first run. It costs about 250 ns per order in the commit. |
| The ledger reserves its undo log | Half of its 970 ms for a sweep was the growth of two lists. It applies after settlement, so only that shard's reads wait. |

One batch of filtered `cancel_all` operations, by each of 4,096 accounts and then by instrument, took 620 ms at one price. These changes do not touch that path: each kind of filter follows a linked list through scattered orders.
One lot against a group reads the whole group, which the quota bounds, because pro rata needs each account's total.

On real processes at 250,000 operations/s with escrow, a provisioned market maker opened 1,048,575 orders at distinct prices and cancelled them, and another swept as many.
Two runs of 28 s on a shared host, at loads of about 60 and 90, had no violation and no failed operation. Only the second reserved the lists of fills in advance.

| Phase | Longest gap, ms | Others' p99, ms | p99 of clearing, ms |
|---|---|---|---|
| Growth and `cancel_all` | 307; 360 | 334; 430 | 136; 184 |
| Growth and sweep | 646; **990** | 743; 1,511 | 396; 486 |

So the sweep's target of 700 ms was not shown. Its auction, its posting and its commit each ran on one core; the last section changes that.

An earlier run at a load of 135 had gaps near 1 s. In it, five unacknowledged envelopes of the market maker ended without a definite outcome, which was not traced.

## Memory after a close

No list ever shrank, so the [state limit](trader-limits.md#provisioned-limits) would not have bounded memory: one broker that moved its 65,536 orders through 3,000 books would leave 19 GB of entries, by calculation.
Every 32 batches, a book or a trader that uses under a quarter of its slots is rebuilt, within a budget of 16,384 orders per batch. A book's peak counts, because a busy book's one-batch orders need far more than what rests.

## A sweep on all cores, and arrays for the filters

`BenchmarkLargeState` of clearing, four threads on a host with a load of about 90, one run each, in ms. Only factors count.

| Action | Before: result, commit | After |
|---|---|---|
| Sweep at one price | 310, 463 | 134, 175 |
| Sweep at distinct prices | 716, 614 | 226, 116 |
| Sweep in 3,000 books | 102, 491 | 109, 65 |
| Filtered `cancel_all`: one price; distinct prices; 3,000 books | 785; 919; 279 | 96; 235; 70 |

By the profile of the distinct prices before, in ms: auction 160, posting 200, slices 200, commit 380. The changes were not timed apart.

| Change | Why |
|---|---|
| Up to eight encoders divide an auction's fills | Each fill is a cache miss on its entry. |
| An account's later fills add their amounts to its first message | Posting decoded every fill again and made two table lookups for it. The first message keeps the order in which holdings are created, which reaches the snapshot. |
| Posting passes the auctions' records on as pieces | It copied them twice, for every trader. |
| A section above 64 KiB is hashed in place | The batch hasher copied 22 MB first. |
| All workers reduce the filled orders. If two thirds are gone, the trader's tables are rebuilt from the rest | Removing an order from three indexes cannot be divided. A sweep of just under two thirds still does that on one core. |
| The orders of an account or an instrument are in an array with tombstones, and withdrawn ones leave the index | A linked list cost a dependent miss per order, and each kind of filter walked the withdrawn orders again. The first index of this file was slow only because of its pairs of account and instrument, which stay linked. |

I had expected that to be the whole gap. On real processes it was still 968 and 1,183 ms, on a host with a load above 80. The nodes' log lines showed the trader's own shard durable 550 ms after all others:
its order changes repeated every fill, about 25 MB, which outlasted several fetch timeouts.

| Option | Decision |
|---|---|
| Repeat only the IDs | Not built: still 8 MB. |
| Name the best remaining order of the side, and let the ledger select those ahead of it | Chosen, under rules 3. The marginal group stays explicit, and the quota bounds it. |

The ledger then scans the trader's orders, so the record is used only if the fills have more bytes than the trader has orders. It is not used while the trader has withdrawn orders, because a ledger node does not know those of rules 2.

The ledger's own `BenchmarkLargeState` showed 1,254 ms for the withdrawal of a million orders, two thirds of it in the depth index's B-tree, and the node's reads wait meanwhile.
A deep side now queues its changes and merges them in rank order into blocks: 418 ms, and 94 to 118 against 47 to 75 ms for a batch of growth. The sweep gave 718 and 1,142 ms in the two runs; that host was too busy to tell.

With all of this, one run of `peak_sweep` for 60 s on an idle 32-vCPU VM (d806592) had a longest gap of **413 ms**, a p99 of 278 ms, no failure and no violation. The slowest read took 619 ms.

Still linear in a trader's orders: the ledger's scan for a withdrawal. While a mass close is pending, any further `cancel_all` of an older order causes one.
