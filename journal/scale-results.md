# Results for large populations

"One machine" has 32 vCPUs without IFMA. "A twentieth" is `million_traders` with 50,000 traders at 12,500/s on four CPUs with IFMA, `GOGC=100` and a shared disk.
No row has three runs at full size. No run that reached its report had a violation.

| Target | Result | Commit and runs |
|---|---|---|
| `million_traders` starts within 120 s | Met before 6fe7eced: 74, 95, 105 and 120 s on one machine, and 38 s on separate ones. Since then 85 s in [one run on separate machines](separate-machines-0.6.0.md#a-million-traders), and **probably missed on one:** that commit made subkeys costlier, and a twentieth's start takes 37 to 55 s instead of 13 to 26 | 4920b5a0 and 72bd38d5, two each |
| p99 within 300 ms, reads within 100 ms | **Missed:** 481 and 255 ms on [separate machines](where-the-time-goes-3.md#a-million-traders). One machine clears at most 102,000 of the 250,000/s | One; four |
| All nodes within 48 GiB | One machine, overloaded: 41 GiB at the start and at most 46. **Missed** on separate machines: 93 GiB | 4920b5a0, one; one |
| 50,000 logins within 10 s | **Missed** at a [tenth of the size](million-traders.md#logins), and not run at full size | Three |
| A new epoch and a killed gateway | A twentieth, before 6fe7eced: none failed, with a p99 of 329 and 800 ms. **Missed since:** 0, 0.9, 19 and 52% failed, with a p99 of 0.47 to 13 s. Not measured at full size | 4920b5a0, two; 93f106f4, two without the fix of bug 1901 and two with it |
| `deep_books`, 200 ms | [Met](deep-books.md#the-whole-workload): p99 of 287 and 315 ms, and 360 bytes per order, with 8.3 million orders. **Missed** in the [release's run](benchmarks-0.6.0.md): 282 and 409 ms | 71779f69, one; 1585f11f, one |
| `deep_books`, 50 ms | **Missed:** p99 of 141, 302 and 643 ms in phases 2 to 4. None failed, and the longest gap was 117 ms | 4920b5a0, one |
| One replica of every shard down | A twentieth: p99 of 483, 269 and 282 ms, against 350, and none failed. Without the fault: 278, and 954 while syncs took 52 ms. `deep_books`: **missed**, 1,186 ms on a starved host | 4920b5a0, two; 93f106f4 with that fix, one; `deep_books`, one |
| A killed or wiped matcher votes within 10 or 30 s | `deep_books` on starved hosts: caught up after 13.2 to 16.2 s, and 16.7 to 19.2 s, with gaps of 361 and 555 ms. The first vote was not timed. Not run with a million traders | Two |
| 20,000 subscribers | At 200 ms the orders' p99 holds, and updates take 110 ms: **missed**. At 50 ms both are [missed](bug-1620-market-streams-fall-behind.md) | 520693a2, one each |

A run of da355883 with a million traders, a tenth of the rate and all three faults printed nothing within my timeout of 620 s, on a host that took 9% of the time.
200,000 connections, 50 million accounts and `million_traders` with 50 ms batches were not tried.

## Causes of the misses

- **Latency with a million traders.** Almost every order of a light trader is an envelope and a packet of its own. One machine uses 15 to 18 cores at 25,000/s and 5,000 reads/s, and all 32 at 100,000.
  Beyond that it [collapsed](bug-1901-gateways-fall-behind-the-cuts.md), and now clears about 50,000/s. On separate machines, the generators lost up to 41% of their time to their hosts, so the nodes' part of the p99 is unknown.
- **Memory on separate machines.** A node on a host of its own reserves its heap for a million operations a second: 7 GiB for a matcher whose live heap is 4.1. I kept that, because it takes at most a third of the host, and `GOGC` switches it off.
  A heap profile of 100,000 traders with 20 accounts each showed no waste to remove:

  | Bytes per trader | Largest parts |
  |---|---|
  | Matcher: 3,500 | Balances 1,450, in rows of 32; their index 620; the trader 480 |
  | Replica of every shard: 2,800 | Accounts 810, in rows of 40; balances 610; the base of the next patch 490 |
  | Gateway: 500 per login | The trader, its owner and their rate limiters |

  Packing a ledger account into 32 bytes would save 1% of the total, and was not built.
- **A new epoch.** Every client renews its subkeys within 40 s. At 110 µs per request, a million traders need 2.75 cores of each matcher for that time, and their clients more. At a twentieth that saturates the four CPUs.
  Orders then fail as `UNAVAILABLE`, in the worst run all of them from 34 s after the request until the end. I suspected my fix of bug 1901, but 0 and 19% failed without it, and 0.9 and 52% with it. I did not trace the failures (bug 2161).
- **`deep_books` at 50 ms.** Clearing takes 30 ms at p50 and 78 at p99 in the last phase, which exceeds the interval. Snapshots and checkpoints each take about 3 s of the same cores.
  The slowest seconds form waves about 20 s apart, which I did not trace. [deep-books.md](deep-books.md#not-done) has the attempts.
- **Logins and subscribers** are limited by TLS handshakes and by the kernel's cost per frame. Their entries have the attempts.
