# Bug 219: two fixes that were never confirmed on real processes (neither stop recurs)

**Found by** benchmarks on starved hosts: a stop of 115 s after two wipes ([retry-backoff.md](retry-backoff.md)), and one of 43 s with 32 gateways ([message-cost.md](message-cost.md)). Both have fixes, with tests in virtual time.

**First attempt.** `kiwara bench --workload workloads/peak.json --rate-scale 0.018 --gateways 32`, on 4 CPUs of a busy machine, was still connecting its traders after 240 s, and showed nothing.

**Confirmation,** on real processes at 1c81e49b:

| Case | Runs | Longest gap | Failed |
|---|---|---|---|
| 32 gateways, 6,000 connections and 18,000 operations/s for 20 s, with every process on 8 cores | 3 | 213 to 249 ms (0.4.0: 214 to 262 ms) | None |
| Two matchers wiped at once at 2,000 operations/s, with every process on 2 cores of a machine whose load average was 100 to 150 | 3 | 280 to 468 ms | None |

The checker reported no violation. The original hosts' degree of starvation was not recorded, so these runs may be milder. The tests in virtual time remain the guard.
