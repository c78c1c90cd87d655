# The baseline

The baseline is commit 92f2009, the first on which the whole protocol ran with the workload's shares. A few commits earlier, 4b60a3e ran `peak --rate-scale 0.1
--time-scale 0.3` at settlement p99 439 ms, with 0.001% failed and no violation.

Its highest sustained rate is **150,000 operations/s**, on a 32-vCPU Zen 3 VM: p99 was 473, 473 and 534 ms in three runs of 12 s, and 473, 490
and 548 ms in three of 24 s. At 175,000/s all three runs exceeded 500 ms.

| Rate | Matchers | Gateways | Ledger | Generators | Checker |
|---|---|---|---|---|---|
| 100,000/s, cores | 10.2 | 2.8 | 1.1 | 3.5 | 0.6 |
| 150,000/s, cores | 13.3 | 2.8 | 1.2 | 4.4 | 0.9 |
| 150,000/s, peak MiB of one process | 820 | 231 | 84 | 163 | 408 |

In a profile of an overloaded run at 250,000/s, 82% of a matcher's time was signature verification.
