# The per-envelope cost of escrow

**Problem.** Every matcher hashes, shares, combines and opens every envelope. The first, scalar version took 6 us per envelope: at 250,000 envelopes/s, over 10 cores for seven matchers.

**Method.** `BenchmarkEnvelope` of `internal/crypto/escrow`: 8,192 envelopes of 4.1 slots on average, n = 7, one thread of a 2.6 GHz Zen 5. The machine was fully loaded by other work,
so the ranges are wide. Three alternating runs, in ns per envelope.

| Step | Scalar | Final, AVX-512 | Final, SHA extensions only | Limit |
|---|---|---|---|---|
| Envelope ID | 287-375 | 212-274 | 294-406 | about 6 blocks: 80-110 |
| Share | 4,309-4,587 | 585-712 | 1,954-2,882 | 32 blocks: 420-570 |
| Check five vectors and interpolate | 287-355 | 7-9 | 5-9 | |
| Decrypt and check the commitment | 906-1,151 | 396-537 | 643-909 | about 8 blocks: 105-140 |
| Seal, in the client | 2,972-3,386 | 1,635-1,979 | 3,080-4,430 | |

The limit is the SHA-256 compression alone, which took 210 to 283 ns for 16 blocks in the same runs. A matcher's total is now 1.2 to 1.5 us.

**Changes.**

- **Sixteen SHA-256 lanes.** A share is 15 pairs of chained one-block hashes. With one envelope per lane, a digest is already in the layout of the next message, so
  nothing is transposed in between. The two "final" columns differ by this change alone.
- **Field multiplication by two in-register nibble lookups** (AVX2), instead of eight shift-and-mask steps per word. It is the whole gain of the third row, and is constant-time.
- **Prefetching ciphertexts** while their keystream is computed. Opening fell from 620 to 430 ns, in one run each, but the benchmark's ciphertexts became contiguous in the same step.

**Wrong guess.** The lanes were expected to speed up every use of `batchhash.Sum` by about two. For 65-byte tree nodes they gain nothing measurable (54-80 ns against 64-81 with pairs),
because copying, padding and extracting a message cost as much as its two blocks. They pay for messages of unequal lengths, which pairs hash one at a time.

**What remains.** Opening is four times its limit, with a flat profile: compression 30%, allocation 10%, and nothing else above 7%. Sealing on a processor without AVX-512 is no faster than before, and may be a fifth slower.

**Not tried.** A cache of subkeys would halve the blocks of a share, but adds 240 bytes per trader key, four cache misses and a transposition. AES as the PRF was faster than SHA-256 in a prototype
with the SHA extensions (0.63 against 1.42 us per share), but three times slower in Node; the lanes reach that figure without it.

## AES after all

The lanes need AVX-512. Without it, shares and keystreams were 7% of a matcher at 600,000 operations/s and 10% with one signature per operation.
The PRF and the keystream are now AES-128, with keys expanded in registers. In ns per envelope, the best of twelve alternating runs:

| | Share | Decrypt and check | Seal |
|---|---|---|---|
| SHA-256 with the SHA extensions | 1,025 | 512 | 2,012 |
| SHA-256 with AVX-512 | 581 | 397 | 1,638 |
| AES, either processor | 195-231 | 245-310 | 453-689 |

Two keys per register (VAES) account for 273 to 198 ns of a share. A subkey now costs one block, which is less than a cache miss, so there is no cache.
The PRF reads 128 bits of its input. Taking another trader's subkeys needs a second preimage of those, and two commitments collide only among one key's own envelopes.

The costs: processors without AES-NI call `crypto/aes` once per key, which was not measured, and the JavaScript library's AES uses tables, so its timing depends on the subkeys.

The sixteen SHA-256 lanes were [removed](matcher-cost.md) in 0.4.0.
