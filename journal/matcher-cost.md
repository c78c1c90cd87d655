# A matcher's cost per envelope

## Problem

The nodes took about 9 cores at 250,000 operations/s, of which the matchers 5.7, against a target of 6.

## Where the time goes

Shares of one matcher's CPU samples over 10 s of `kiwara bench`, on a Zen 5 machine that other work overloaded. One run each; the first precedes the compact envelope. Slices count as clearing.

| | 250,000/s | 700,000/s | 250,000/s, one signature each |
|---|---|---|---|
| Envelope signatures | 17% | 21% | 22% |
| Decoding and hashing chunks | 6% | 4% | 5% |
| Verdicts and the cut's tree | 6% | 6% | 8% |
| Computing shares | 3% | 2% | 5% |
| Decrypting | 4% | 3% | 3% |
| System calls | 9% | 5% | 8% |

Clearing is most of the rest. No step here is large enough to reach the target: without any of the first five rows, the nodes would still take 7 cores.

`BenchmarkMatcher` of `internal/matcher/pipeline` runs one matcher from recorded chunks to its signed results, with no disk or network.

## Changes

| Change | Gain by itself | |
|---|---|---|
| A sign and 127 bits instead of a 128-bit factor, which saves a third pass of the bucket method | 3.6 to 2.7 us per signature in chunks of 256; none in chunks of 64 | Kept |
| Eight SHA-512 challenges at once | 2.7 to 2.5 us; 1.9% of the benchmark's samples | Kept |
| Sums of 2,048 signatures instead of 512 | None: 2.7 against 2.3 us | Dropped |
| Resetting a SHA-256 lane in the assembly | 80 to 62-66 ns per tree node | Removed with the lanes |

The times are the best of twelve alternating runs at a load average of about 70. The first row's gain is more than its count of additions explains, so part of it is noise.

## What the assembly and huge pages gain

`BenchmarkMatcher -rate 250000` on one Zen 5 thread. The four variants ran at the same time, three times, because runs in turn differed by 25% with no change.

| Variant | CPU ns per operation | Share of the samples in SHA-256 batches |
|---|---|---|
| Everything | 1,426; 1,477; 1,359 | 10.1%, 9.3%, 9.4% |
| No AVX-512 lanes, for SHA-256 or SHA-512 | 1,474; 1,601; 1,484 | 11.1%, 9.8%, 9.6% |
| `crypto/sha256` | 1,563; 1,623; 1,619 | 18.9%, 19.3%, 18.8% |
| No huge pages | 1,438; 1,598; 1,524 | |

The sixteen SHA-256 lanes saved at most 1% of a matcher, and were removed. They had been written for a PRF that is now AES. Two messages on the SHA extensions save a tenth, and
huge pages 1 to 12%, so both stay. On a 32-vCPU AMD machine without AVX-512, with eight threads, the benchmark was 3 to 7% more costly without huge pages in three runs in turn.
Neither was measured on a whole cluster.

## Overlapping the stages

At 1,000,000/s on separate machines, accepting the keys took 23 ms and decrypting 4. In the benchmark, where the peers' shares arrive at once, accepting takes 1 to 2 ms. So those 23 ms are
the transfer of 3.4 MB per matcher and the wait for the fifth one, and not work that one matcher can overlap. None of these was built:

| Option | Why not |
|---|---|
| Accept and decrypt each part of 16,384 shares as it arrives | It hides at most two thirds of 5 ms |
| Release the shares before the input of clearing is built | About 2 ms by the profile, which the vote usually hides already |
| Send the vector to two peers, and its hash to the others | A third of the bytes, but each matcher then waits for two particular peers instead of any four |
| Send encrypted shares during the vote, and their key after finalization | Up to 10 ms, but nothing of a share may leave before finalization |

## Result

`go test ./internal/matcher/pipeline -run '^$' -bench Matcher -benchtime 2x -cpu N` at f9499dd, on an idle 32-vCPU AMD machine without AVX-512. Each figure covers 50 batches of 200,000 operations, under two seconds.

| Threads | Operations/s, millions | CPU ns per operation | `clear`, ms |
|---|---|---|---|
| 8 | 6.93; 6.89; 6.60 | 1,096 to 1,152 | 29 to 30 |
| 32 | 6.94; 6.58 | 1,096; 1,182 | 29; 30 |

A third run on 32 threads exceeded the time limit of the script, after a cluster benchmark had taken most of it. Everything else overlaps clearing, whose queue is always busy and is no faster on 32 threads.

At 250,000/s for 60 s on the shared machine, the nodes took 10.3 cores at 6618b53: matchers 6.45, gateways 2.30 and the ledger 1.56. The 9.4 before these changes was a 15 s run under another background load,
so the two show no gain and cannot show a small one.

## Profile-guided optimization

The profiles are flat, which suits inlining by the compiler. `cmd/kiwara/default.pgo` merges the profiles of `kiwara bench --profiles` at 600,000/s, weighted by each role's process count.
With a profile of the same kind, `BenchmarkMatcher` on one thread ran at 916,000, 1,009,000 and 1,057,000 operations/s against 867,000, 929,000 and 946,000, on a busy host.
A cold build takes about four minutes of CPU time. The gain was not measured on a cluster.

## Second pass

### Two suspected regressions

Neither was one.

| Report | Measurement |
|---|---|
| At 50,000/s the matchers took 4.3 to 4.9 cores, and 2.4 in 0.3.0 | Three phases of 5 s with escrow on Zen 5: 3.14, 2.48 and 2.42 cores at 3c30620, and 2.70, 2.42 and 2.45 at 7b85657. The high figures were first phases, which include faulting in the heap and filling the key cache |
| `peak_single_signature` had a p99 of 732 ms, and 317 to 337 in 0.3.0 | That run's vCPUs waited 77 s for the host. On a quiet Zen 3, 3c30620 gave 360 ms with no failure. The runs of 0.3.0 lasted 12 s and ended before the first snapshot, so it has no comparable figure |

### Roofline

A batch of `peak` has 13,300 envelopes in 42 chunks, and a matcher receives 160 messages for it: 59 signature checks, 42 chunks, 20 of consensus and 12 attestations. Three quarters of the envelopes are in the ten largest chunks.
The matcher allocated 160 MB/s.

Cores of seven matchers at 250,000/s on the busy Zen 5, with AVX2 signatures, from `perf` at 3c30620. A floor is a count times the best microbenchmark on an idle thread; * marks an estimate.
A thread that shares its core runs at about 0.6 of that speed, so a ratio of 1.7 is the floor here.

| Stage | Floor | Cores | Measured | Ratio |
|---|---|---|---|---|
| Clearing | 7 x 0.53 us per operation | 0.93 | 2.11 | 2.3 |
| Envelope signatures | 3 x 4.6 us per envelope | 0.92 | 1.76 | 1.9 |
| Scheduler, stacks and the event loop | 7 x 1,270 events/s x 30 us* | 0.27 | 1.27 | 4.7 |
| TLS and sockets | 7 x 33 MB/s x 1 ns* | 0.23 | 0.67 | 2.9 |
| Checkpoints, with their page faults | | | 0.65 | |
| Verdicts and the cut's tree | 7 x 0.2 us per envelope* | 0.09 | 0.41 | 4.5 |
| Shares, their exchange and decryption | 7 x 0.5 us | 0.23 | 0.43 | 1.9 |
| Logs | 7 x 60 syncs/s x 0.3 ms | 0.13 | 0.30; 1.0 on new pages | 2.3 |
| The collector and the scavenger | | | 0.23 | |
| Decoding and hashing chunks | 7 x 0.25 us | 0.12 | 0.18 | 1.5 |

The floors add up to 2.9 cores on idle threads, and to 4.9 on shared ones. The aim of 3.8 would need less work, and not only faster code.

### Changes

| Change | Gain by itself |
|---|---|
| Chunks, keys and votes bypass the page cache (`O_DIRECT`) | An append of 300 KB with its sync: 765 to 415 us of CPU time, and 1.8 to 0.9 ms. The chunk and key logs fell from 3.7% of a matcher to 2.6% on used memory. On a new VM at 1,000,000/s the logs took 4.6%, and 1.3 to 1.6% afterwards; a later run of the old code on that VM also took 1.6% |
| Candidates hold no pointers, and the input of clearing is filled during decryption | `BenchmarkBatch` on one busy thread, best of three: 16.6 ms to the cut and 10.1 after it, against 13.0 and 5.3. The shares no longer wait for the second part |
| Bodies are unpacked into a reused buffer and cloned | `BenchmarkOpenCompact`: 622 to 676 ns per envelope, against 430 to 629 |
| Subkeys are derived once for eight or more consecutive envelopes of one key | A share takes 49 to 81 ns instead of 227 to 318. Others are unchanged |
| Shares are computed in the task that decodes their chunk | 42 fewer goroutines per batch; not timed alone |
| Opening has a queue of its own | Not timed alone. Its steps waited in the pool behind the next batch's signatures |
| Matchers on one host get one worker per CPU in all | Four workers instead of seven took 5.5 cores instead of 5.9 to 6.2, in the one run below, which also had the worst p99 at 1,000,000/s. The rule rounds up to five, which was not measured |

A matcher that archives keeps the page cache, because it reads every chunk back. Any other now reads its replay from the disk after a crash of the process, as it did after a power loss.

The first four together with the digests below, on the quiet Zen 3, in this order. Each run had 12 s at 250,000/s and then 24 s at 1,000,000/s, and no violation.

| Commit | 250,000/s: matcher cores | p99, ms | 1,000,000/s: matcher cores | p50, p99, ms | Failed, % |
|---|---|---|---|---|---|
| 1be4b93, first on the VM | 7.21 | 264 | 15.1 | 368, 860 | 2.8 |
| 3f30e7c | 6.17 | 269 | 14.6 | 343, 855 | 0.09 |
| 3f30e7c with 4 workers instead of 7 | 5.51 | 259 | 14.0 | 322, 1,528 | 0.12 |
| 3f30e7c with 1.5 times the heap | 5.91 | 263 | 14.5 | 372, 624 | 0 |
| 1be4b93 | 6.51 | 285 | 15.0 | 332, 556 | 0 |
| 3f30e7c | 5.85 | 259 | 14.7 | 309, 512 | 0 |

At 1,000,000/s, clearing is 36 to 40% of a matcher there, and signatures 29 to 32%. The larger heap halved the collector's 2%, and was not kept.

Repeated verification is no cause. At 750,000/s on the overloaded Zen 5, a matcher verified 44.3% of the signatures itself, and its share is 42.9%.

### Separate machines

Seven matchers of 8 cores, with escrow. Each row is one run, and none had a failed operation or a violation.

A vector of over 16,384 shares now goes to three peers, and its digest to all. Three vectors predict the others, so five senders still have to agree. The first pass rejected two receivers, because each matcher would wait for two particular peers.
With three it needs any two. Two silent neighbours cost a view timeout, and a wrong vector or digest a round trip. The gain is smaller than the bytes suggest, and does not show in the p99:

| | 1,000,000/s for 20 s: `accept_keys` p50, ms | Settlement p99 | 2,000,000/s for 30 s: `accept_keys` | Settlement p99 |
|---|---|---|---|---|
| Digests | 12 | 307 | 19 | 527 |
| Whole vectors | 15 | 310 | 24 | 508 |

The first pass had measured 23 and 31 ms, on other machines. Accepting each part by itself was still not built: checking and decrypting take 3 and 7 ms in all. Neither was sending a slice while others clear, since all are assembled in clearing's last step.

[Pacing](checkpoint-cost.md) stays. At 1,000,000/s for 60 s, with the matchers' disks capped at 125 MiB/s and 3,000 IOPS:

| | A vote's sync, p99 ms | The keys' sync | Settlement p99; p99.9 |
|---|---|---|---|
| Paced | 5 | 12 | 311; 353 |
| Not paced | 45 | 72 | 316; 337 |

At 2,000,000/s a quarter of the ledger's time was garbage collection, and a sixth was reading whole batches for history pages. I expected its commits to set the p99. They did not:

| | Seconds | Ledger cores | `ledger_commit` p99, ms | Settlement p50; p99 |
|---|---|---|---|---|
| Before, two runs | 30 | 13.7; 14.4 | 70; 86 | 312; 527 and 314; 508 |
| A larger heap on hosts without other roles | 60 | 9.3 | 34 | 311; 532 |
| And one buffer for those reads | 60 | 8.3 | 32 | 314; 642 |

The target of 500 ms is missed. A matcher then uses 4.1 of its 8 vCPUs, and its tunnel more. From the cut to the result it takes 100 ms at the median: ordering 14, verdicts 10, keys 20, decryption 7 and clearing 48, whose p99 is 112 to 122.
In both 60 s runs the slowest orders took 1.1 to 1.4 s, about five seconds after the step in load, which was not traced.

### Signatures: not built

By counts of field products and instructions, with AVX2. A sum of 450 signatures takes 103 vector products each, and the square root 48.

| Option | Estimate |
|---|---|
| Affine additions on the Weierstrass curve, with shared inversions | 10% of verification. The 13 inversions and the final doublings of each sum take back half of the gain, and equal points need a second path |
| Windows of 11 bits | A loss below 1,570 signatures per sum, and the buckets exceed Zen 3's L2 cache |
| Longer sums | The workload forges one signature in 3,000. Buckets and bisection then each add a fifth, and their total is least at 457 |
| Key multiples by 2^128 only | The same products, and half the prefetches: 0.5% of a matcher |
| Chaining the high halves through the fused multiply-adds | A fifth of a product's inner instructions, but unreduced operands leave the exponent's range |
| Coalescing the checks of early chunks | Half of the 59 messages, under 1% of a matcher, and a liar would be found only near the cut |

### Disk bytes

A chunk of `peak` has 192 bytes per envelope at 3.75 operations each: 73 for the operations, 64 for the signature, 31 for the key, 16 for the salt and the key check, and 8 for the rest. The key log adds 16.
That is 55.6 bytes per operation before any checkpoint, so the target of 55 depends on how much the SDKs bundle. At 1,000,000/s they put 5.5 to 6.5 operations in an envelope, and a matcher wrote 50 to 55 bytes in all.

A durable dictionary of traders' keys would save 7.8 of the 66 bytes at 700,000/s. It was not built: it still misses the target, and its loss would make every chunk of that matcher unreadable.

## Third pass

### Roofline

On an idle 32-vCPU Zen 3 with every vCPU in use, `BenchmarkMatcher` needs 1.65 to 1.8 us per operation at 2,000,000/s, without I/O. The rows of the main job that remain missed follow from that.

| Row | Need | Have |
|---|---|---|
| Separate machines, 2,000,000/s | 3.5 vCPUs, 0.5 for I/O and checkpoints, 1.4 for the tunnel: 5.4 | 8 without steal time. On hosts with 4 to 12% of it, clearing took 1.3 to 2 times as long |
| One machine, 750,000/s with 50 ms batches | 7 x 0.75 x 2 us = 10.5 cores, and about 3.5 for the matchers' I/O and scheduling | 32 vCPUs, of which generators, gateways and the ledger need about 16 by extrapolation |
| One machine, 250,000/s with 50 ms batches | The matchers took 8.1 to 8.8 cores, and all nodes 11.7 to 12.9, at a p99 of 94 to 98 ms (fb884c1f, six runs of 15 s) | 12 cores and 90 ms |

At 250,000/s, clearing is 35% of a matcher there, envelope signatures 25%, the event loop, transport and scheduler about 25%, decoding chunks 4%, admission 3.5%, checkpoints 2 to 6% and decryption 2%.

### Changes

Both versions ran on one CPU at the same time.

| Change | Gain by itself | Kept |
|---|---|---|
| No spinning between phases | 4 to 13% on a matcher's own host ([worker-pool.md](worker-pool.md)) | Yes |
| The varints of a record are written with `PDEP`, without branches; admission prefetches its traders; signed digests are hashed in pairs | Together 3.3 and 2.8% with 12,500 operations per batch, and 0.5 and 3.5% with 60,000. They were 2.0, 1.8 and 1.0% of the profile before, and were not timed apart | Yes |
| Padding is skipped a word at a time | Not timed. The loop was 0.8% of the profile | Yes |
| Posting and commit in one task | 1.2% ([clearing-phases.md](clearing-phases.md)) | Yes |
| A profile for the compiler from this very benchmark, instead of the old `default.pgo` | None: 0.7 and 0.3% more | No |
| Prefetching a third as much of each book | 2.3 and 7.1% more | No |
| Spreading the prefetches of cached keys over the steps of the square roots. They are 6.5% of verification | None in six pairs of `BenchmarkVerifyPopulation` | No |

### Not built

| Idea | By a count or a profile |
|---|---|
| The gateway sends the x coordinate of each signature's commitment to its three verifiers | Square roots are 4.7 to 5.7% of a matcher. The gateway would compute a third of them, so one machine gains 0.35 cores, for a new message and a longer path to the cut |
| Finding one forgery with a weighted sum instead of bisection | 5% of verification with the workload's forgeries, and nothing otherwise |
| A matcher that is behind adopts the certified slice root, and skips its own slices | 10% of its time, but it would no longer detect that its state has diverged |
| Reusing the input's array | 0.4% |
