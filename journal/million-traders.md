# A million traders

[subkey-cost.md](subkey-cost.md), [idle-traders.md](idle-traders.md) and [bug 1900](bug-1900-handshakes-prolong-an-overload.md) have the changes. This entry has the first results, and [scale-results.md](scale-results.md) the last. No figure has three runs.

| Target | Result |
|---|---|
| The load starts within 120 s | Met: 112 and 97 s on one machine of 32 vCPUs without IFMA, and 49 s on [separate machines](where-the-time-goes-3.md#a-million-traders) |
| p99 within 300 ms, reads within 100 ms | **Missed:** 481 and 255 ms on separate machines, whose generators had up to 41% of steal time. No operation failed |
| All nodes within 48 GiB | **Missed.** The live heaps there sum to 41 GiB, and the peaks to 96 with the reservations of dedicated hosts. On one machine I estimate 50 to 53; no run there reported it |
| A new epoch or a killed gateway | **Not measured:** the one run produced no report |
| 50,000 logins within 10 s | **Missed** at a tenth of the size, and not run at full size |

## One machine

On separate machines the nodes used 21 cores and the generators 11, so 32 vCPUs are saturated. A light trader's envelope costs a generator about 80 µs and a gateway 45, with no function but the kernel above 5%.

Three runs were ended by my timeouts of 300 to 360 s during their checks, so only their logs remain:

| Commit | Workload | Last batch before the stall | Batches fewer than due in 120 s |
|---|---|---|---|
| cb819503 | `million_traders` | 556, after 35 s of load | 76 |
| 520693a2 | The same | 580, after 50 s | 61 |
| 520693a2 | `million_traders_faults` at half the rate | 569, after 55 s and before the gateway's kill | 61 |

I first blamed the overload, which an eighth of the size reproduced as bug 1900. But the stall remained after that fix and at half the rate, always about 115 s after batch 1, and separate machines did not have it.
Nor did 80,000 traders at 8,000/s for 125 s on four CPUs, whose p99 was 242 ms, so no timer alone causes it.
I then suspected the machine's memory or its one disk, but it was [another collapse under overload](bug-1901-gateways-fall-behind-the-cuts.md).

## Logins

`cold_trader_share` 1 gave each of a million traders a connection. Above 65,536 cold traders they now share the workload's `connections`.

A login of one trader costs about 5 ms in all, of which the two TLS handshakes with ML-KEM are over half. With twenty traders it costs about 9. The workload starts with 12,500 logins a second, which is about 100 cores.

| On four CPUs | First order's p50, p99, ms | Failed |
|---|---|---|
| 380 logins a second, of one trader each | 377, 832 | 0 |
| 3,500 connections of twenty within 10 s, three runs | 970 to 1,239; 2,630 to 3,346 | 0 |
| The same, with the first standby delayed after a slow login (06abd000) | 760 to 1,640; 2,937 to 4,043 | 0 |
| 5,000 connections of twenty, before the fix of bug 1900 | 14,090, 24,117 | 13% |

The delayed standby gained nothing, and was removed. Not tried: TLS resumption, which helps only a returning client, and fetching subkeys only for a trader that has an order, which costs 2.5 times as much if all trade soon.
