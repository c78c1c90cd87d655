# The cost of a trader's subkeys

## Problem

`million_traders` was still connecting after nine minutes. A response cost each of seven matchers 140 µs, and a client 550 µs for five, so a million traders
needed 1,600 core-seconds, and 140 s of each matcher's one thread. A new epoch repeats that within 60 s. Nearly all of it was X25519: `crypto/hpke` runs the ladder twice per message on each side.

## Options

| Option | µs per trader, all parties, with 1 and 20 traders per connection | |
|---|---|---|
| More threads | 1,600 | Takes the cores from clearing, and the total stays |
| A new response for a group of traders, with one signature | 1,600 and 150, estimated | A second format beside the one that 0.5.0 needs, and no gain for a retail client or an old one |
| A static X25519 key per matcher and epoch, without a signature | 500 and 80, estimated | The same, and the keys need announcing and erasing |
| The same bytes, computed in batches | 350 and 180 | Chosen first, and [replaced](#back-to-the-standard-library) |

## What changed

- **X25519 on vector lanes.** The ladder uses the field arithmetic of signature verification. One secret multiplies eight points in 48 µs with IFMA, and in 125 with AVX2; the library takes 50 per point.
- **One ephemeral key per task** of up to 32 responses, and **one recipient key per client** for the requests that it signs together. Each side then multiplies once per distinct peer key.
- **Signatures are made and verified in batches,** and the traders' keys stay out of the key cache.
- **The gateway holds responses until five have arrived,** so the client fills its lanes from one frame.
- **A renewal is spread over 40 s instead of 10.** The Go SDK uses the previous epoch for 250 of its 300 batches instead of 150.

`BenchmarkSubkeys` on a busy Zen 5, per trader. A matcher also verifies the request, for about 6 µs.

| Traders per connection | A matcher | A client |
|---|---|---|
| Before | 140 | 550 |
| 1 | 19 | 171 |
| 20 | 11 | 53 |
| 1 and 20, with HMAC on the stack instead of `crypto/hmac` | 14 and 8 | 132 and 30 |

The HMAC on the stack (26d4ddb4) was not kept: a few microseconds per login do not justify an own copy of a library primitive. The runs of `million_traders` had it.

## The argument for a shared ephemeral key

RFC 9180 forbids reusing it, because equal `info` would then repeat the AEAD key and nonce for different plaintexts. Here `info` is the request's digest, which covers the epoch, the trader,
its key and the recipient, and so determines the plaintext. Equal digests give equal ciphertexts, and different ones independent keys.
Across recipients, the key derivation includes the recipient's key, so a recipient that chooses a key related to another's, or equal to it, learns nothing without that secret.
That is the usual reuse of randomness in multi-recipient DHIES. The clamped secret is discarded after the task, and a recipient of small order is refused as before.

`crypto/hpke` cannot share a key, so `escrow` has the key schedule, in 40 lines. Tests open its messages with `crypto/hpke`, and the reverse.

## Back to the standard library

A review read the ladder and the key schedule, and found no error: the ladder has no branch or index that depends on the secret, and the schedule follows RFC 9180. It still removed both, with the shared key. 5521ab62 has that design.

- Secrecy rested on an unchecked precondition: equal request digests must carry equal subkeys, or AES-GCM repeats a nonce. No standard and no outside analysis covers the construction.
- One ephemeral secret protected the subkeys of 32 traders, and an attacker could choose 31 of the points that an own ladder multiplied with it. That ladder ran on the floating-point arithmetic of signature verification without IFMA.

`crypto/hpke` now encrypts each response with a new ephemeral key, as in 0.5.0. The signatures stay in batches, and a task's encryptions run on up to half of the matcher's workers.
The requests of one client still share their recipient key, which RFC 9180 allows. `TestEachResponseHasItsOwnEphemeralKey` fails on the earlier design.

`BenchmarkSubkeys` in µs per trader, three alternating runs on four CPUs of a busy Xeon with IFMA. Four workers are those of a matcher with eight cores.

| | Own code | `crypto/hpke` |
|---|---|---|
| A matcher with one worker, 1 trader per connection | 21, 19, 19 | 115, 111, 123 |
| The same, 20 traders | 17, 12, 12 | 111, 107, 106 |
| A matcher with four workers, 20 traders | 14, 12, 11 (it uses one) | 46, 43, 42 |
| A client, 1 trader | 232, 194, 208 | 409, 413, 405 |
| A client, 20 traders | 51, 50, 49 | 338, 306, 304 |

`million_traders` started in 38 s on matchers of eight vCPUs and generators of 48, and the limit is 120 s. The library adds about 32 s at each matcher and 6 s at the generators, so I estimate at most 80 s. **It was not run again.**
One worker would have needed 110 s alone, which is why there are several. That has two costs:

- A flood of valid requests can keep half of a matcher's cores busy, where it kept one.
- A million traders renew their subkeys within 40 s and must have them after 50, which is about a matcher's capacity. A new epoch at that size has never been measured, and may delay orders.
