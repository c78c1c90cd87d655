# Signature verification and signing

## Problem

At 92f2009, 82% of the matchers' CPU time at 150,000 operations/s was Ed25519 verification, and signing was the
largest cost of the generator. With one signature per operation, 250,000 operations/s would have needed
250,000 x 7 x 25 us = 44 cores for verification and 4 for signing.

Figures are microseconds per signature from `go test ./internal/signature -bench .` on one vCPU of an AMD EPYC (Zen 5)
that other work shared. Repeats differed by up to 30%.

## Verification

| Version | 5 | 64 | 256 | 256, 10 keys | 256, one invalid | 256, all invalid |
|---|---|---|---|---|---|---|
| curve25519-voi `BatchVerifier` | 37 | 34 | 25 | 25 | 61 | 58 |
| IFMA, tables built in Go (4e58722) | 21 | 7.6 | 7.9 | 4.7 | 10.6 | 18 |
| IFMA, tables in assembly, with bisection | 18 | 6.4 | 5.6 | 3.3 | 14.4 | 22 |
| Portable: own equation on voi's multiscalar, with bisection | 34 | 24 | 18 | 11 | 58 | 85 |

- **Eight lanes.** Each lane runs Straus's method over an eighth of the terms, and the lanes are summed at the end. Only
  field arithmetic and lane moves are assembly; the curve formulas are Go. The same routine with three terms per lane is
  the exact check, so there is one algorithm to test.
- **Transposition and negation in assembly, biased digits and fiat scalars** (5aabba3), measured together in twelve
  alternating runs: median 7.1 to 5.9, ranges 6.5-7.8 and 5.6-6.7.
- **One term per distinct key** saves 40% on both paths when market makers sign most envelopes. The library's verifier
  cannot do this, so the equation moved out of the IFMA package and now serves both backends.
- **Bisection of a failed sum** was tried and removed. With one invalid signature in the worst position it cost 14.4
  against 10.6 with IFMA and saved almost nothing portably, and it raised the cost of a flood of invalid signatures.
- Wrong guess: counting instructions predicted 2.1 us. The count assumed 3.7 GHz and a whole core; a vCPU here is one
  hardware thread at 2.6 GHz. Multiplication and squaring are now 45% of the time, so this algorithm is within about a
  factor of two of its limit. Pippenger's method was not tried with IFMA, because chunks rarely exceed 300 envelopes.
- Surprise: the first comparison on a second machine showed no gain (28 against 28). It was a Zen 3 without AVX-512.
  That result is the reason for the work on the portable path.

## Signing

| Version | Alone | 4 | 32 |
|---|---|---|---|
| curve25519-voi | 13-16 | | |
| IFMA | 10.1 | 7.3 | 5.6 |

Each lane multiplies 32 bits of one nonce with its own table, so a lone signature gains too, and a batch shares the field
inversion. Signatures stay those of RFC 8032, byte for byte.

Rejected without building: a pool of precomputed random nonces, which needs no batching. A cloned or restored virtual
machine would use one nonce twice and disclose the trader's key.

## Second pass: AVX2, buckets and key tables

On a processor without AVX-512, one signature per operation needed about 15 of 32 vCPUs for signatures alone, and verification was
25% to 30% of a matcher's time even with IFMA. Lanes were full in the sums. They were not in the lane sum of each signature (three
additions with one useful lane), nor for votes and reports, which arrive singly.

Microseconds per signature on the shared Zen 5, the best of three short runs. AVX2 was forced with `GODEBUG=cpu.avx512vl=off`.

| | Sign 1 | Sign 32 | Verify 5 | 16 | 64 | 256 | 256, 10 keys |
|---|---|---|---|---|---|---|---|
| curve25519-voi, before | 11.6 | 15.3 | 25 | 20 | 20 | 13.8 | 11.0 |
| AVX2 | 9.9 | 6.1 | 34 | 17 | 11.5 | 8.1 | 4.7 |
| IFMA, before | 8.0 | 3.9 | 14 | 6.5 | 5.3 | 5.2 | 3.3 |
| IFMA | 7.5 | 3.0 | 12 | 7.2 | 4.1 | 3.5 | 2.1 |

- **Four AVX2 lanes.** Two digits of 26 and 25 bits share the word of one 51-bit limb, so both instruction sets have one memory layout and
  one set of Go formulas. A multiplication is about 240 vector instructions and takes 27 ns. By instruction count a point addition is no
  cheaper than the library's, which also uses AVX2. The gain is the square root of each commitment, which the library computes in scalar code.
  Scalar MULX code (about 100 micro-operations per product against 60) was estimated and not built.
- **Pippenger's method with one part of the scalar per lane,** so that buckets never conflict and every addition is a mixed one. It needs
  about 70 additions per signature against Straus's 110. It was measured only together with the cache of key coordinates (the IFMA rows).
  Straus's method remains for the exact check.
- **Signing** uses affine tables, and sums the lanes of all signatures of a call pairwise.
- **One invalid signature among 256.** Bisection was tried again, since sums had become cheaper: 27 us in the worst position with AVX2, because
  each sum has a fixed cost of about 170 us. Weighting the factors by their index (Law and Matt's method) finds it with one more sum: 16 us, one run.
  Two or more take the exact path, at 44 us.
- **A table per node key** removes the doublings from a single verification: 42 to 21 us with AVX2 and 31 to 10 with IFMA, one run each. It
  also repairs the AVX2 loss for five signatures (20 us). A mismatch takes the ordinary path, so ZIP-215's edge cases keep their verdicts.
- Not built: tables for traders' keys (17% by estimate, for 30 MB per matcher), and halving the key scalars by lattice reduction, which would
  cost most of what it saves.

The quiet Zen 3 has AVX2 only. Medians of three alternating runs:

| | Sign 1 | Sign 32 | Verify 1, node key | 5, other keys | 16 | 64 | 256 | 256, 10 keys | 256, one invalid |
|---|---|---|---|---|---|---|---|---|---|
| d10009d | 17.4 | 16.5 | 35 | 30 | 25 | 23 | 18.2 | 14.4 | 36 |
| b13e3a6 | 13.9 | 7.0 | 21 | 45 | 19 | 14.2 | 11.0 | 7.1 | 17.4 |

So a few signatures under traders' keys had become slower. Up to eight now take the library's path when there are only four lanes.
Point additions are 55% of the remaining time in a matcher, and square roots 20%.

## Third pass: FMA, key multiples and bisection

Verification was still a third of a matcher. Microseconds per signature on Zen 5, the best of twelve alternating runs:

| | 5 | 16 | 64 | 256 | 256, 10 keys | 256, one invalid | Two invalid | All invalid |
|---|---|---|---|---|---|---|---|---|
| AVX2, 7c8cef5 | 28 | 24 | 11.5 | 8.4 | 5.2 | 18 | 48 | |
| AVX2 | 12 | 9.2 | 6.4 | 4.6 | 2.5 | 7.5 | 11 | 52 |
| IFMA, 7c8cef5 | 15 | 7.2 | 5.5 | 3.5 | 2.7 | 5.4 | 13 | |
| IFMA | 10 | 5.1 | 3.9 | 2.2 | 1.7 | 4.2 | 5.1 | 31 |

- **Products in double precision.** Two fused multiply-adds split a product of two signed 51-bit limbs exactly. A multiplication has 171 arithmetic
  instructions instead of 264, and takes 18 ns instead of 28. With its sums in registers, a point addition takes 139 ns instead of 228.
  Rounding at 2^52 would have allowed unreduced sums, but its offset is not representable without changing the rounding mode.
- **Each key's multiples by 2^64, 2^128 and 2^192** are cached, so every term has 64 bits and all share one set of buckets. With 63-bit factors, 256 signatures
  take 3,250 vector additions instead of 5,050; the shorter factors alone would give 4,540. A new key costs about three verifications and 512 bytes, so a gateway caches none.
- **63-bit factors** let an invalid signature pass with a probability below 2^-59 per submitted chunk. They are secret and drawn after the chunk arrives, so work done offline does not help.
- **Bisection** now wins, because a sum has 64 doublings instead of 256. It replaces both the weighted sum and the vectorized exact check.
- Failed: SHA-512 on four AVX2 lanes took 6.5% of the time instead of 7.5%, and was removed.
- Not built, by counts of field products: affine additions with shared inversions gain as much as the key multiples, but have exceptional cases.
  Letting one matcher compute per-window sums that two others check with short random factors saves 30% and adds a round trip.
- Not built: sending each commitment's x coordinate. It would save the square roots, which are 2% of the machine with `peak` and 4.5% with one signature per operation.
  Inside the envelope, its 32 bytes on seven disks and links would cost a third of that.
- Rejected: taking a successful opening as authentication. A trader and two matchers could then execute an order that has no valid signature.

## 128-bit factors again

The bound of 2^-59 held for one invalid signature. A chunk of invalid signatures is bisected into a thousand sums, which gives 2^-51 for a verdict that differs between matchers.
That is too little for a gain of a fraction of a core. Microseconds per signature with IFMA, the best of three alternating runs on a busy machine:

| Factors | 64 signatures | 256 |
|---|---|---|
| 63 bits | 3.6 | 2.4 |
| 128 bits | 5.4 | 4.0 |

[matcher-cost.md](matcher-cost.md) has the changes that won most of that back.

## Fourth pass: near the floor

With 50 ms batches, signatures are 13% of `BenchmarkMatcher` with IFMA. A sum of 256 takes about 3.6 us per signature on a Zen 4 thread that shares its core.
Point additions are 32% of that, moving buckets between rows and lanes 18%, square roots 22%, and weighting the buckets 7%. A field multiplication takes 20 ns, and has 56 instructions that the multipliers execute at one per cycle.

**One assembly function for the IFMA point addition** omits the carries of three products, and saved 6, 10 and 6% of the CPU time of 1,500 sums. Both versions shared one thread, because runs in turn differed by 30%.

| Not built | By a count of instructions |
|---|---|
| Sorting each lane's terms by digit, with a running sum instead of buckets | It halves the weighting and needs no scatter, but the sort and the copies at each digit take back all but 4% |
| Windows of 11 bits | More additions than with 8, up to the largest sum |
| Fewer than f + 1 verifiers | Two faulty matchers could then admit a forgery |
| Shorter factors while bisecting | A key's term has four words whatever the factor, so they save a sixth of the bisection |
| Squarings in registers, prefetched buckets, vectorized sign checks | 2 to 3% each, which is 0.4% of a matcher |
