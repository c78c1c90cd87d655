# Throughput with escrow on one machine

"Zen 3" is a VM with 32 vCPUs and no AVX-512, whose host was sometimes busy. "Zen 5" was shared with other work. All runs are short (4 to 12 s per rate), and single unless stated.

The first runs on Zen 3 (ae5456c) settled 250,000 operations/s at p99 274 ms. Offered 1,000,000/s, they settled 276,000/s.

## Rooflines

Cores at 250,000 operations/s, which are 62,000 envelopes/s. The measured column is a `perf` profile of all processes on Zen 5, with AVX2 signatures and AVX-512 hashes.
A floor is a count times the best cost that a microbenchmark in this journal has shown; those marked * are estimates.

| Stage | Floor | Cores | Measured |
|---|---|---|---|
| Verification | 3 matchers x 8.1 us per envelope | 1.5 | 2.3 |
| Shares | 7 x 30 digests x 13 ns | 0.17 | 0.32 |
| Other hashing and decryption | 7 x about 28 blocks x 30 ns* | 0.36 | 0.7 |
| Clearing | 7 x 0.4 us per operation* | 0.7 | 1.8 |
| The rest of the matchers | 7 x 26 MB/s through TLS and to disk at 2 ns per byte* | 0.36 | 2.1 |
| Gateways | About 55,000 messages/s x 10 us, and 7 copies of each chunk* | 0.75 | 1.8 |
| Ledger | 3 replicas x 0.5 us per operation* | 0.38 | 1.4 |
| Generators and checker | Signing at 6 us, and the same messages | 0.9 | 4.7 |

The nodes' floor is 4.2 cores, so a target of 6 needs every stage within 1.4 times its floor. They are at 1.5 to 6 times, and apart from field
arithmetic and SHA-256 no function has 4% of a matcher. About two thirds of all CPU time follow the envelopes and messages, not the operations.

## Attempts

| Change | Gain by itself | Kept |
|---|---|---|
| Shares and keystreams on the SHA extensions, without serializing each lane in Go | A share takes 0.92 us on Zen 5 without AVX-512. Zen 3 matchers: 9.4 cores before, 8.2 to 9.0 after, with other commits | Yes |
| A nonce search stops at the first batch that excludes earlier ones | From 18% to 2.5% of an overloaded matcher's profile | Yes |
| Busy matchers make small clients flush once per batch | Zen 5 at 700,000/s: 4.3 to 6.2 operations per signature, and 25% to 0% failed. 900,000/s had no failure, at p99 906 ms | Yes |
| That signal from the clearing time alone | On dedicated machines at 35% CPU it only added latency | Now also needs 85% CPU |
| The signal from 15% of the clearing capacity | With 40,000 connections 4.7% of operations missed their cut, and p99 was 405 ms instead of 334 | Now 20%; not measured again on a quiet host |
| Flush 10 to 67 ms before the deadline instead of 20 to 100 | Zen 3 at 700,000/s: 4.8% failed instead of 0 | No |
| Keep bundling while cuts are overdue | Before, overload gave 1.6 to 2.0 operations per signature. Not measured afterwards | Yes |
| Extend the probe timeout by recent queueing | Before, replays after needless swaps took 59% of the ledger on a starved host. Not measured afterwards | Yes |

Not built, with estimated gains in a matcher: a subkey cache (2%), 64-bit factors in batch verification (3%), sending each commitment's x coordinate (5%).
Larger verification batches gain nothing, because more of them then contain an invalid signature.

## After the first pass, on Zen 3

Zen 3 settles 700,000/s without a failure, at p99 660 to 756 ms, and 500,000/s at 516 to 612 ms ([node-sizing.md](node-sizing.md)). All processes then use 27 of
32 vCPUs, so 1,000,000/s is beyond this machine. With one signature per operation, the matchers alone use 18 at 250,000/s, and 7% fail.

Trader reveals became slower. Three alternating runs against 6e720e5, the new side without spare threads:

| | 250,000/s: p99 ms | Cores: matchers, gateways, ledger (last run) | 500,000/s: p99 ms |
|---|---|---|---|
| 6e720e5 | 418, 398, 397 | 6.7, 1.9, 1.0 | 473, 459, 454 |
| 81c8d86 | 478, 451, 448 | 7.2, 2.0, 1.5 | 604, 543, 546 |

The acknowledgment comes 22 ms later. The likely cause, not confirmed: the close, the commit and the ledger's heavier work now overlap the next cut, which delays the next close in turn.

Holding no operation in the last 50 ms before a cut, instead of 20, gave 444 instead of 477 ms at 250,000/s for one more core. 100 ms gave 465, and 8% failed at 500,000/s.
The host was busy during these single runs, so the margin stayed.

Escrow at 250,000/s, one run each, with the busy signal from 85% CPU. None had a failure or a violation.

| Workload | Seconds | p50, p99 ms |
|---|---|---|
| `peak`; the nodes used 13.4 cores | 60 | 186, 300 |
| `peak` at 500,000/s | 8 | 248, 448 |
| `peak_gateway_stalls` | 35 | 188, 412 |
| `peak_two_lying` | 12 | 190, 343 |
| `peak_two_wrong_shares` | 12 | 168, 270 |
| `peak_distant_traders` | 12 | 341, 442 |
| `peak_two_dead`, on a busy host | 12 | 200, 590 |
| `peak_40000_connections`; the nodes used 15.6 cores | 12 | 232, 405 |

On a busy host the last workload collapsed: 31% failed, and p99 was 14 s.

## Trader reveals against 6e720e5

[latency.md](latency.md) has the causes, which these runs did not find.

`peak` at 250,000/s for 7 to 12 s on the shared Zen 5, at b92df82. The load average was 29 to 89, and affected the latency more than any change did.

In the quietest pair, p50 and p99 were 286 and 386 ms at 6e720e5, and 289 and 389 ms now. Matchers (5.3 cores) and gateways (2.0) were equal, and the ledger used 1.3 cores instead of 1.0.
So the regression needs a shortage of CPU. In a busier pair, p99 was 417 against 601 ms, and 3% of the operations were held past their cut instead of under 0.5%.
The time from acknowledgment to publication rose from 174.5 to 180.5 ms, mostly in the commit and the ledger, which moves the settlement towards the next cut.
No function dominates the difference between the profiles. Capturing a checkpoint fell from 37 to 4.5 ms.

| Guess | Measurement | Change, and its gain by itself | Kept |
|---|---|---|---|
| A client's only round-trip sample is from its handshake, so its deadline is early | Wrong: the median is 3 ms, from 5 samples | Three more probes: 2.6% held past a cut instead of 2.4% | No |
| The announcement queues with the acknowledgments, so the deadline is late | It is 6 ms late at the median and 13 ms at p95, of a margin of 20 ms | Hold nothing from 40 ms before the deadline to 5 ms after, instead of 20 and 10: p99 714, 529, 792, 435, 405 ms against 695, 639, 507, 389. With escrow 1255, 1194 against 365, 551 | No |

The wider margin also cost 3% of the operations per signature. 6e720e5 gave 455, 810 and 386 ms between those runs, so they prove neither a gain nor a loss.

## Second pass

"Beyond this machine" was a wrong guess: the floors above were those of the algorithms, and two of them fell by half or more.
Cores of all seven matchers on the quiet Zen 3 at 850,000 operations/s, which are 143,000 envelopes/s. The floors are from microbenchmarks on Zen 5.

| Stage | Floor | Cores | Measured |
|---|---|---|---|
| Verification | 3 x 4.6 us per envelope | 2.0 | 2.7 |
| Shares | 7 x 0.23 us | 0.23 | 0.27 |
| Decoding, IDs and chunk digests | 7 x 0.38 us | 0.38 | 0.48 |
| Decryption | 7 x 0.25 us | 0.25 | 0.53 |
| Verdicts and the cut tree | 7 x 4 blocks x 30 ns* | 0.12 | 0.65, mostly cache misses |
| TLS reads and the disk | 7 x 57 MB/s x 2 ns* | 0.8 | 1.3 |
| The Go scheduler | | | 0.47 |
| Clearing, slices, checkpoints and the rest | | | 7.1 |

| Change | Gain by itself | Kept |
|---|---|---|
| [FMA, key multiples and bisection](signatures.md#third-pass-fma-key-multiples-and-bisection) | Verification at 250,000/s on Zen 5: 2.4 to 1.2 cores | Yes |
| [AES for shares and keystreams](escrow-speed.md#aes-after-all) | Shares at 600,000/s on Zen 5: 0.82 to 0.21 cores | Yes |
| [A high nonce expires](admission.md) | 14% to 1% of a matcher with one signature per operation | Yes |
| An escrowed chunk's digest covers IDs, so a ciphertext is hashed once | 96 instead of about 370 bytes per envelope in that digest; not timed alone | Yes |
| A record's varints are decoded together | 72 to 54 ns per record | Yes |
| Fetched chunks share their verification; checks skip the other verifiers | A third fewer check messages; not timed alone | Yes |
| Workers grow their stacks once | 0.09 to 0.06 cores at 250,000/s | Yes |
| Simulated traders keep open orders in a ring | The map's 0.14 cores at 600,000/s became about 0.05 | Yes |
| The generator prefetches its traders | About 0.1 cores, within the noise | No |
| Above 32 MiB/s, old chunk segments leave the page cache | At 850,000/s on a new VM, writes took 0.58 cores instead of 1.66, and a sync 3.0 ms instead of 4.6. The total and p99 were the same in that one pair | Yes |

The first write to each page of a new VM took about 14 us, and the chunk logs are not pruned for a minute. On memory that was used before, eviction gains nothing.
It makes a restart or a lagging peer read from the disk, which was not measured, so the rate of `peak` is below its threshold. [Direct writes](matcher-cost.md#changes-1) replaced it in 0.4.0.

Escrow on the quiet Zen 3, with the other changes of that day to clearing, credit and the gateways. One run each, without a failure or a violation:

| Workload | Seconds | p50, p99 ms | Cores: matchers, gateways, ledger, generators and checker |
|---|---|---|---|
| `peak` at 7c8cef5 | 8 | 172, 275 | 8.0, 1.9, 1.4, 4.9 |
| `peak` | 8 | 157, 257 | 5.6, 1.9, 1.2, 4.8 |
| 850,000/s | 16 | 250, 453 | 13.3, 2.4, 2.8, 7.4 |
| 1,000,000/s | 10 | 242, 401 | 13.2, 2.4, 2.9, 7.5 |
| `peak_single_signature` | 8 | 196, 305 | 11.0, 2.7, 1.5, 8.0 |
