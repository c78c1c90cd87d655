# One-machine benchmark runs of release 0.6.0

Each of the three sections had a fresh VM with 32 AMD EPYC vCPUs (family 25, model 1: Zen 3). Every run is listed, and every build used its profile if it has one.
461019ea is the [baseline of 0.5.0](baseline-0.5.0.md), and 92f2009 the first version. No run had a violation or an unchecked batch, and each exited with 0.

The runs precede the last fixes: fe7401c9 lacks that of bug 2280, and 1585f11f those of bugs 2340 and 2341. Bug 2340 concerns the padding of envelopes, and its effect on these figures was not measured.

*Steal* is the guest's steal time in seconds, summed over the vCPUs and the whole run. *Small* are the traders other than the market makers. *Bytes* are one matcher's disk writes per operation.
*Sync* is the p99 of a vote's sync over the whole run. Times are in ms. The warm-up phases are omitted.

## Interfaces: dfa295c9 against 461019ea

```sh
go test ./internal/lab/ratebench -run '^$' -bench 'TraderRate/^(rest|fix)$' -benchtime 1x -cpu 4 -duration 20s
```

The baseline's test builds its nodes and bridges with `-pgo=off`, and today's with the profile. I changed that flag to `auto` in the baseline, so that the comparison does not include it.
The vCPUs waited at most 1.1 s for their host in each round. No call failed. The benchmark has no seed. The commits alternated.

| Commit | REST at 10,000/s: p50 | p99 | Cores | MiB | FIX at 25,000/s: p50 | p99 | Cores | MiB |
|---|---|---|---|---|---|---|---|---|
| 461019ea | 135, 136, 135 | 230, 229, 231 | 1.32, 1.33, 1.30 | 212, 208, 198 | 180, 177, 171 | 366, 369, 347 | 1.76, 1.72, 1.75 | 347, 366, 367 |
| dfa295c9 | 134, 133, 134 | 221, 219, 220 | 1.29, 1.21, 1.26 | 198, 201, 201 | 159, 155, 154 | 266, 262, 261 | 1.52, 1.42, 1.43 | 131, 123, 129 |

With `-preset low-latency`, dfa295c9 ran each row once:

| Interface | One order: p50, p99 | Orders/s | p50, p99 | The bridge's cores, MiB |
|---|---|---|---|---|
| Go | 34.8, 59.5 | 100,000 | 44.5, 69.8 | |
| TypeScript | 38.8, 64.6 | 25,000 | 52.6, 81.8 | |
| REST | 36.2, 60.5 | 10,000 | 43.5, 69.4 | 1.30, 113 |
| REST, keyed | | 5,000 | 42.3, 69.0 | 0.82, 65 |
| REST, 100 per request | | 100,000 | 48.6, 74.2 | 1.50, 55 |
| FIX | 37.5, 62.2 | 25,000 | 52.1, 81.1 | 1.41, 103 |
| CLI | 71.4, 101.3 | | | |

## `peak` at 250,000/s: fe7401c9 against 461019ea and 92f2009

`kiwara bench --workload workloads/peak.json --json --seed N`, with `--preset low-latency` for 50 ms. The rows are in run order. 92f2009 has only trader reveals, with 5% withheld, so its difference includes the mode.
By the host's count, the vCPUs waited 51, 13, 5, 27, 5 and 5 s in the six groups of rows that begin with a run at 50 ms.

| Commit | Batches | Seed | Steal | Settled, 1,000/s | Failed, %: all / small / cancels | p50 / p99 / slowest | Gap | Cores: matchers + gateways + ledger | Generators | Bytes | Sync |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 461019ea | 50 | 375634864 | 44 | 249.9 | 0 | 77 / 145 / 260 | 158 | 11.0 + 3.5 + 3.0 = 17.5 | 6.3 | 127 | 9.1 |
| 461019ea | 200 | 930023472 | 7 | 249.8 | 0 | 166 / 267 / 306 | 220 | 6.5 + 1.9 + 1.5 = 9.9 | 4.0 | 105 | 6.6 |
| fe7401c9 | 50 | 410716603 | 7 | 249.7 | 0 | 63 / 95 / 146 | 73 | 8.7 + 2.6 + 1.4 = 12.8 | 5.3 | 97 | 3.9 |
| fe7401c9 | 200 | 216503897 | 2 | 249.9 | 0 | 164 / 264 / 343 | 220 | 6.0 + 1.6 + 0.9 = 8.5 | 3.6 | 88 | 4.7 |
| 92f2009 | 200 | 519590993 | 4 | 223.2 | 5.8 / 4.7 / 5.1 | 669 / 1,079 / 1,369 | 497 | 20.0 + 2.7 + 1.5 = 24.3 | 4.9 | | 35 |
| 461019ea | 50 | 441420054 | 4 | 250.0 | 0 | 68 / 101 / 178 | 94 | 10.7 + 3.5 + 2.8 = 17.0 | 6.4 | 128 | 6.1 |
| 461019ea | 200 | 793744748 | 1 | 249.9 | 0 | 161 / 262 / 305 | 222 | 5.9 + 1.6 + 1.4 = 8.9 | 3.5 | 106 | 5.9 |
| fe7401c9 | 50 | 292963433 | 2 | 250.0 | 0 | 60 / 90 / 139 | 60 | 8.2 + 2.4 + 1.3 = 11.9 | 4.8 | 97 | 3.8 |
| fe7401c9 | 200 | 329731736 | 7 | 249.0 | 0 | 164 / 264 / 423 | 222 | 6.0 + 1.6 + 0.9 = 8.6 | 3.6 | 88 | 5.0 |
| 92f2009 | 200 | 839147850 | 18 | 172.9 | 27 / 19 / 20 | 874 / 2,904 / 3,686 | 623 | 20.4 + 2.7 + 1.4 = 24.5 | 5.0 | | 53 |
| 461019ea | 50 | 313987813 | 4 | 249.8 | 0 | 67 / 100 / 146 | 69 | 10.6 + 3.4 + 2.7 = 16.7 | 6.3 | 128 | 6.1 |
| 461019ea | 200 | 461204772 | 1 | 249.9 | 0 | 163 / 263 / 301 | 215 | 6.1 + 1.7 + 1.4 = 9.2 | 3.6 | 105 | 6.2 |
| fe7401c9 | 50 | 752984282 | 2 | 249.9 | 0 | 61 / 92 / 138 | 62 | 8.3 + 2.4 + 1.3 = 12.1 | 4.9 | 97 | 3.9 |
| fe7401c9 | 200 | 302250623 | 1 | 249.8 | 0 | 163 / 263 / 340 | 219 | 5.9 + 1.6 + 0.9 = 8.4 | 3.5 | 88 | 4.8 |
| 92f2009 | 200 | 894506242 | 2 | 226.7 | 4.6 / 3.7 / 3.7 | 602 / 963 / 1,252 | 496 | 19.7 + 2.8 + 1.5 = 24.0 | 5.1 | | 30 |

With 200 ms batches the p99 is unchanged, and the ledger accounts for most of the saved CPU time. **The slowest operation is slower in all three runs.** Its cause was not traced.

## Higher rates and other workloads: 1585f11f against 461019ea

The host's count of the wait was 216, 2 and 2 s in the baseline's runs, and 11, 17 and 47 s in the three groups of 1585f11f. Every failure was a refusal as overload.

### `peak --rate-scale 4`, alternately

| Commit | Seed | Steal | Settled, 1,000/s | Failed, %: all / small / cancels | p50 / p99 / slowest | Small: p99 | Gap | Cores | Generators | Bytes | Sync |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 461019ea | 76645555 | 216 | 750.1 | 24.7 / 0.016 / 3.3 | 448 / 1,286 / 1,965 | 1,020 | 821 | 14.9 + 2.1 + 3.1 = 20.2 | 5.9 | 79 | 99 |
| 1585f11f | 100562851 | 3 | 874.3 | 12.4 / 0 / 0 | 499 / 1,802 / 2,648 | 936 | 434 | 15.3 + 3.1 + 2.6 = 21.0 | 6.8 | 66 | 107 |
| 461019ea | 911311026 | 3 | 811.5 | 18.7 / 0.002 / 2.2 | 422 / 1,268 / 3,283 | 882 | 538 | 14.5 + 2.3 + 3.0 = 19.8 | 6.1 | 80 | 104 |
| 1585f11f | 9530925 | 3 | 930.5 | 6.7 / 0 / 0 | 516 / 1,688 / 2,834 | 1,143 | 482 | 15.6 + 2.9 + 2.7 = 21.1 | 6.8 | 64 | 128 |
| 461019ea | 348541226 | 3 | 797.1 | 20.2 / 0.009 / 3.3 | 419 / 1,223 / 2,287 | 996 | 622 | 14.4 + 2.3 + 3.0 = 19.6 | 6.0 | 79 | 119 |
| 1585f11f | 902774960 | 1 | 893.8 | 10.1 / 0 / 0 | 513 / 1,872 / 2,669 | 978 | 530 | 15.3 + 3.3 + 2.7 = 21.3 | 6.8 | 65 | 119 |

The new version settles 12% more at the median, and **its p50 and p99 are worse.** Small traders' p99 is about equal, so the market makers wait longer, probably because the fair queue holds what 0.5.0 refused.
Both versions had slow syncs. [An earlier VM's disk](benchmarks-0.4.0.md#zen-5-at-130a4f9) slowed after 15 to 20 GB, and these runs write about 25 GB on the matchers alone. I did not separate the disk's part from the CPUs'.

### One run each

The runs of `peak` have `--preset low-latency --time-scale 0.5`, so 30 s at full load. `nearby_site_faults` has `--preset low-latency`, and `deep_books` the default.

| Workload; seed; steal; sync | Phase | Settled, 1,000/s | Failed, % | p50 / p99 / slowest | Small: p99 | Gap | Cores | Bytes |
|---|---|---|---|---|---|---|---|---|
| `peak`; 666542191; 1; 38 | 500,000/s | 497.1 | 0 | 100 / 397 / 538 | 411 | 120 | 19.0 | 85 |
| `peak`; 464889339; 2; 53 | 750,000/s | 731.0 | 0.63 | 271 / 1,450 / 1,611 | 916 | 229 | 21.5 | 67 |
| `nearby_site_faults`; 326337817; 38; 19 | No fault, 15 s | 396.7 | 0 | 106 / 180 / 297 | 190 | 92 | 17.7 | 86 |
| | A site's loss, 25 s | 395.3 | 0.64 | 136 / 1,225 / 1,547 | 1,090 | 170 | 17.7 | 85 |
| | Two faulty matchers, 20 s | 398.8 | 0 | 111 / 185 / 341 | 194 | 117 | 18.7 | 92 |
| | No fault, 10 s | 398.8 | 0 | 97 / 149 / 217 | 154 | 68 | 17.6 | 87 |
| `deep_books`; 657631522; 5; 21 | 15 s | 398.4 | 0 | 180 / 282 / 326 | 283 | 227 | 12.6 | 80 |
| | 30 s | 399.3 | 0 | 191 / 297 / 396 | 298 | 267 | 14.8 | 84 |
| | 35 s | 399.8 | 0 | 211 / 409 / 593 | 409 | 307 | 16.6 | 92 |

No cancel and no operation of a small trader failed. `deep_books` misses the target that [an earlier run](deep-books.md#the-whole-workload) met. Its largest matcher had 3,862 MiB.

### `surges --node-cpus 0-19`

With 200 ms batches the seed was 134324774, the steal 7 s and the sync 55 ms. With 50 ms they were 588977528, 13 s and 31 ms.

| Offered, 1,000/s; seconds | 200 ms: settled | Failed, %: all / small / cancels | p50 / p99 | Small: p99 | Gap | 50 ms: settled | Failed | p50 / p99 | Small: p99 | Gap |
|---|---|---|---|---|---|---|---|---|---|---|
| 400; 10 | 374 | 0 | 187 / 439 | 439 | 446 | 382 | 0 | 95 / 205 | 208 | 88 |
| 3,000; 1 | 682 | 36 / 0.40 / 0 | 1,013 / 2,716 | 1,501 | 446 | 463 | 56 / 1.6 / 0 | 985 / 2,609 | 1,728 | 195 |
| 400; 2 | 201 | 50 / 0.56 / 0 | 459 / 1,845 | 1,178 | 282 | 181 | 53 / 2.8 / 0 | 346 / 1,403 | 1,419 | 84 |
| 400; 6 | 362 | 0 | 207 / 402 | 389 | 337 | 299 | 0.09 / 0.008 / 0 | 170 / 1,460 | 501 | 95 |
| 2,000; 15 | 756 | 59 / 1.5 / 0 | 670 / 2,511 | 1,600 | 454 | 590 | 70 / 6.6 / 0 | 503 / 2,109 | 1,962 | 112 |
| 400; 2 | 330 | 18 / 0 / 0 | 250 / 1,147 | 595 | 275 | 297 | 15 / 0.02 / 0 | 328 / 717 | 807 | 230 |
| 400; 6 | 356 | 0 | 197 / 543 | 544 | 470 | 248 | 1.0 / 0 / 0 | 246 / 2,220 | 541 | 106 |
| 4,000; 10 | 689 | 79 / 40 / 0.17 | 1,876 / 4,440 | 3,887 | 470 | 531 | 83 / 47 / 0 | 1,413 / 3,682 | 3,428 | 105 |
| 400; 2 | 175 | 54 / 10 / 0 | 421 / 2,302 | 1,309 | 301 | 94 | 70 / 14 / 0 | 467 / 2,548 | 1,354 | 117 |
| 400; 8 | 399 | 0.36 / 0 / 0 | 210 / 357 | 349 | 301 | 383 | 2.1 / 0.009 / 0 | 161 / 473 | 572 | 124 |

## Not run, for lack of time

`deep_books` with 50 ms batches, `peak` with trader reveals, `peak_two_lying`, `peak_three_sites`, the component benchmarks and the archive.
The capacity of the 20 vCPUs of `surges` was not measured, and neither was any rate between 250,000 and 500,000/s of `peak` with 50 ms batches.
