# What an idle trader costs

## Problem

With `million_traders` the nodes held 79 GiB before any order was sent, and several steps of each batch visited every trader or stream.
Heap and CPU profiles of a tenth of that population gave the figures per trader. Unless stated, times are from a busy Zen 5.

## Memory

| Live heap per trader with 20 accounts and 40 balances | Bytes | Of which |
|---|---|---|
| A matcher | 3,100, and 3,800 with orders and a snapshot in progress | Balances 1,400; their index 500; the trader 450 |
| A replica of every shard | 3,300 | The previous snapshot 930; accounts 770; balances 670 |
| A gateway, per login | 400, and 9,000 per connection | |

Seven matchers and three replicas thus need 37 GiB for their rows. The rest was reserved heap and garbage.

- **The reservation stops at 65,536 traders.** It stands for the load, at 15 operations/s per trader, and a larger population trades less per head. Gateways that share a host with other roles divide it from the fourth on.
- **A large heap grows by 512 MiB or 12%** between collections, instead of 25 to 100%. Idle rows do not raise the rate of allocation.
- **A gateway drops the genesis's traders** after its start, which is 56 MB.

Not built: a balance index whose size is no power of two would save 190 bytes, and a lazily created owner 110 per login.

## Work per batch

| Was | Now | Gain by itself |
|---|---|---|
| Clearing compared every trader's due time | One comparison per 256 traders | About 1 ms per matcher and batch for a million, by estimate |
| A gateway visited every stream three times, and looked up each of its traders | A trader's own stream is parked, and woken by its records | `BenchmarkIdleStreams`, three alternating runs, with the next row: 14.7, 14.4 and 15.5 ms per batch became 2.2, 2.0 and 2.3 |
| An empty batch for every idle stream in ten, which is two a second at 50 ms | `Subscribe.max_idle_ms`. The Go SDK allows 1.4 s | 857 frames per batch instead of 2,400, for 24,000 streams |
| The ledger filter was rebuilt every 16 batches after any stream had closed | At most 1,024 IDs per batch on average | Not measured |

The idle time is bounded by the SDK's stall timeout, so that no failover became slower; 2 s would have saved another 30%. A gateway uses it only above 2,000 empty frames a second,
because a small network would otherwise learn of an expiry later for no gain. The TypeScript SDK does not opt in. Market streams are still visited in each batch, but their number [is limited](bug-1620-market-streams-fall-behind.md).

## The key cache

Caching a key costs three verifications and halves the later ones. With a million keys for 450,000 entries, most were replaced before their next use.
A key is now cached only if it has also missed among the last 32,768 misses. `BenchmarkVerifyPopulation`, µs per signature, three runs each:

| Keys | Before | Only on a repeated miss | Also when at most one vector misses |
|---|---|---|---|
| 1,000,000 | 6.05, 5.60, 5.78 | 4.13, 3.97, 3.81 | Not run: every sum has more misses |
| 40,000 | 2.76, 3.11, 3.06; later 3.58, 3.06, 3.40 | 3.23, 3.28, 3.57 | 3.23, 3.15, 3.15, beside the later runs |

The second column made `peak` slower while its cache filled, because one uncached key adds three passes to a sum. The third is kept.
