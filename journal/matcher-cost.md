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
