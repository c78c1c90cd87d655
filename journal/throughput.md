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

## Where it stands on Zen 3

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
