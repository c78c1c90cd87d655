# The baseline of release 0.5.0

Every comparison with 0.5.0 uses commit **461019ea**. It is the release, db430be6, plus three commits that extend `kiwara bench`, because the release's own has neither the preset
`low-latency` nor price bands. Its nodes and SDKs behave as the release's do. Build it with `git worktree add ../baseline 461019ea`.

Its workloads have a price band unless they set `band_ppm` to 0, so its figures are not those of earlier entries. [bug-1218-bands-cause-false-violations.md](bug-1218-bands-cause-false-violations.md) says how the load changed.

## Correctness at a small scale

`surges`, `deep_books`, `nearby_site_faults` and `million_traders` each ran once with their default preset and once with `low-latency`, with escrow, at 1% of the rate and 20 to 40% of the duration.
They had 4,000 traders (10,000 for `million_traders`) and 200,000 accounts, on four shared CPUs. No run had a violation or a rejected operation, and every fault was observed.
Only `surges` with `low-latency` failed operations: 7% were refused as overload. The machine was overloaded by other work, so the latencies mean nothing.

## Figures on one machine

Each is a run on a fresh 32-vCPU AMD EPYC VM, with escrow and a random seed. The two presets alternated. *Wait* is the time that the VM's vCPUs waited for their host, summed over the run of 65 to 175 s. Runs with a high wait show the host as much as the release.

### `surges`

The nodes had CPUs 0 to 19, and the generators 20 to 31. Each cell has the thousands of operations settled per second, the share that failed, and the p99 in ms. No run had a violation.

| Preset; wait, s | 400,000/s at first | 2,000,000/s for 15 s | 4,000,000/s for 10 s | The last 8 s at 400,000/s | Longest gap, s |
|---|---|---|---|---|---|
| Default; 10 | 259, 0%, 1,116 | 527, 74%, 3,084 | 424, 89%, 7,495 | 371, 7%, 698 | 4.0 |
| Default; 567 | 352, 0%, 652 | 317, 82%, 4,997 | 137, 94%, 3,936 | 91, 77%, 1,151 | 1.0 |
| Default; 343 | 339, 0%, 809 | 427, 78%, 2,895 | 281, 90%, 5,611 | 319, 20%, 989 | 2.1 |
| `low-latency`; 1,595 | 7, 98%, 2,502 | 0, 100% | 0, 100% | 0, 100% | 100 |
| `low-latency`; 579 | 18, 75%, 47,775 | 52, 97%, 45,613 | 0, 100% | 0, 100% | 26 |
| `low-latency`; 227 | 272, 24%, 688 | 8, 100%, 6,357 | 0, 100% | 0, 100% | 77 |

With `low-latency`, settlement stopped in every run, probably by [bug 1160](bug-1160-overload-stops-settlement.md), and `bench` exited with an error because its last 2 to 12 batches reached no client.
With the default preset, 56 to 79% of the cancels failed under 2,000,000/s or more, in five of those six phases.

### `nearby_site_faults`

No CPUs were reserved. Each of the four phases offered 400,000/s. Each cell has the share that failed and the p99 in ms. No run had a violation, and each exited with 0.

| Preset; wait, s | No fault | A site's partition and return | Two lying matchers | No fault again | Slowest operation, ms | Longest gap, ms |
|---|---|---|---|---|---|---|
| Default; 125 | 0%, 404 | 0%, 981 | 0%, 582 | 0%, 425 | 1,407 | 562 |
| Default; 100 | 0%, 345 | 0%, 844 | 0%, 513 | 0%, 409 | 1,378 | 572 |
| Default; 49 | 0%, 364 | 0%, 795 | 0%, 537 | 0%, 318 | 1,253 | 532 |
| `low-latency`; 81 | 2.7%, 364 | 29.7%, 1,292 | 12.2%, 395 | 6.3%, 415 | 2,266 | 484 |
| `low-latency`; 246 | 25.1%, 442 | 28.2%, 997 | 17.2%, 466 | 26.5%, 447 | 1,410 | 231 |
| `low-latency`; 6 | 0.14%, 294 | 18.4%, 809 | 1.8%, 310 | 0%, 242 | 1,371 | 410 |

### `deep_books`

No CPUs were reserved, and the VM was Zen 3 or 4 (CPU family 25). Each cell has the thousands of operations settled per second, the share that failed, and the p99 in ms. No run had a violation, and each exited with 0.

| Preset; wait, s; seed | 50,000/s for 8 s | 400,000/s for 15 s | The next 30 s | The last 35 s | Longest gap, ms | Matchers' cores at 400,000/s, first and last phase |
|---|---|---|---|---|---|---|
| Default; 28; 15517 | 50, 0%, 242 | 399, 0%, 439 | 399, 0%, 630 | 397, 0.3%, 763 | 589 | 11.0, 14.7 |
| Default; 24; 26604 | 50, 0%, 241 | 399, 0%, 303 | 397, 0%, 491 | 400, 0%, 588 | 416 | 10.3, 13.4 |
| Default; 6; 22188 | 50, 0%, 238 | 398, 0%, 286 | 394, 0%, 490 | 400, 0%, 698 | 457 | 9.5, 13.2 |
| `low-latency`; 14; 23710 | 50, 0%, 82 | 381, 3.6%, 405 | 361, 9.0%, 458 | 320, 19.9%, 3,641 | 2,278 | 14.0, 15.1 |
| `low-latency`; 2; 9414 | 50, 0%, 78 | 387, 2.6%, 352 | 361, 9.4%, 384 | 338, 15.3%, 662 | 442 | 13.8, 15.6 |
| `low-latency`; 5; 32492 | 50, 0%, 78 | 390, 1.4%, 485 | 346, 12.9%, 444 | 296, 26.1%, 490 | 167 | 13.8, 14.7 |

With the default preset, the matchers' CPU time at a constant rate grows by 31 to 39% as the books deepen, and the p99 by a factor of 1.7 to 2.4.
With `low-latency`, the failures of the last phase were refusals as overload, except 2,037 operations that expired in the first run. The nodes and the generators used about 26 of the 32 vCPUs.
The peak RSS of the matcher role was 4,153 to 4,951 MB. The checker reported 50 to 68 s after the load.

### `million_traders`

Each run was bounded at 150 s by `timeout`, and **none finished connecting its traders within that bound**, so none sent load. A longer bound was not tried.
The last progress line was always `connecting the traders generators=10 connections=50000 gateways=10 ledgers=32`. No CPUs were reserved. Memory is the used part of the VM's 128 GiB, sampled each second with `free`.

| Preset; wait, s; seed | Connecting began after, s | Peak memory, GiB | TCP sockets after about 76 s | At most |
|---|---|---|---|---|
| Default; 68; 18795 | 55 | 93.7 | 116,214 | 203,478 |
| Default; 8; 87 | 39 | 94.4 | 203,430 | 203,478 |
| Default; 30; 12764 | 41 | 94.1 | 203,294 | 203,478 |
| `low-latency`; 72; 26159 | 40 | 95.9 | 146,695 | 203,134 |
| `low-latency`; 2; 18475 | 38 | 95.6 | 170,753 | 203,382 |
| `low-latency`; 2; 15708 | 40 | 92.8 | 169,408 | 203,364 |

With the default preset the socket count stopped growing 60 s or more before the bound, yet the generators did not all report that they were connected. What they waited for was not traced.
Over a whole run the VM used 24 vCPUs on average with the default preset, and 26 with `low-latency`.

### The cost of price bands

`peak` ran with the default preset and `--time-scale 0.5`, alternately with its default band of 10% and with `"band_ppm": 0`. The figures are of the 30 s at 250,000/s.
Every run settled that rate with 16,332 to 16,442 fills per batch, and none had a failed or rejected operation or a violation.

| Band; wait, s; seed | p50, ms | p99, ms | Clearing at p50, ms | Cores: matchers | Gateways | Ledger | All nodes | Generators |
|---|---|---|---|---|---|---|---|---|
| 10%; 1; 23296 | 163 | 264 | 22.5 | 6.20 | 1.74 | 1.51 | 9.45 | 3.74 |
| 10%; 5; 9135 | 165 | 266 | 22.9 | 6.31 | 1.81 | 1.46 | 9.58 | 3.84 |
| 10%; 1; 17423 | 163 | 263 | 22.5 | 6.14 | 1.77 | 1.40 | 9.31 | 3.75 |
| None; 3; 15796 | 163 | 264 | 21.8 | 6.05 | 1.76 | 1.39 | 9.20 | 3.70 |
| None; 1; 27684 | 162 | 263 | 21.5 | 5.88 | 1.69 | 1.34 | 8.91 | 3.55 |
| None; 1; 12370 | 161 | 261 | 21.3 | 5.89 | 1.71 | 1.35 | 8.95 | 3.59 |

With bands, clearing takes 1 ms longer and the nodes use 0.5 cores (6%) more at the median; the ranges do not overlap. The p99 does not change beyond its range.
The generators and the gateways also used 4% more, so part of the difference in CPU time may come from the load or the host rather than from the band check.
