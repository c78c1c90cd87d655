# Compact envelopes

## Problem

At 700,000/s a matcher of 0.3.0 wrote 101 bytes per operation, about two thirds of them chunks. A padded envelope has 174 bytes besides its slots of 32, whose number is
a power of two, and there are about six operations per envelope.

Its length also leaked. `slot_bytes` was 32 if the body fitted, and a replacement fitted or not depending on its quantities. Choosing by kind closes that, but gives every
replacement 96 bytes and three slots of quota. Rules 2 still pay that price.

## Where the bytes were

| Bytes per envelope | Padded | Compact | In a compact chunk | How |
|---|---|---|---|---|
| Signature, key | 96 | 96 | 96, or 64 | A chunk omits the previous envelope's key |
| Commitment, salt | 48 | 16 | 16 | The key's input is the nonce and 8 random bytes. 8 zeros bind the key |
| Other fields | 30 | 17 | About 11 | Varints; in a chunk, differences |
| An order; a cancel | 32 to 64 each | 24; 9 | | Fixed widths by kind |

The commitment let a trader reveal, and named the key. With escrow the signature already covers the ciphertext. What remained was to stop five matchers from showing an auditor
another key and body, which the zeros make a search of 2^64. It also saves a hash per envelope in the SDK and in every matcher.

A price and a quantity would take 12 bytes at fixed widths. Their product is at most 2^62, so they share eight bytes and six bits for the boundary.

The length now shows how many orders and cancels an envelope has, which the size class had rounded to a power of two. Transfers are padded to look like orders.

| Option | Outcome |
|---|---|
| Pad each canonical operation to its kind's worst case | Not built: 25 bytes per operation by count, against 19.5 |
| Client order IDs as differences | Not built: about 4 bytes per operation, but the length would depend on more than the kinds |
| Name a key by its index in the trader's list | Not built: a signature could then be checked only against one batch's state, not on arrival |
| A dictionary of keys per log segment | Not built: about 4.6 bytes per operation, but one damaged record would make seconds of chunks unreadable |
| Let clearing read the packed form | Not built: it copies an order's canonical bytes into its record, and would have to encode them on the hot trader's serial path |
| Encode varints without branches when unpacking | Removed: 430 to 607 ns per envelope against 469 to 645, within the noise |

## Result

`peak` at 700,000/s for 60 s. The bytes are all that a matcher writes, and so include the [smaller checkpoints](checkpoint-cost.md).

| Machine | Commit | Bytes per operation and matcher | p99, ms | Failed, % |
|---|---|---|---|---|
| Shared Zen 5, overloaded; 6.0 operations per envelope | 8385022, without compact chunks | 57.3 | 651 | 0 |
| The same | 6618b53 | 55.7 | 1,516 | 11 |
| 32 vCPUs without AVX-512, otherwise idle | f9499dd | 66.3; 66.7 | 468; 434 | 0 |
| The same, while its host was contended | f9499dd | 73.1 | 1,438 | 46 |

The target of 55 is missed. I had sized the format for six operations per envelope, but measured that on an overloaded machine, where the SDKs bundle more. On the idle one the gateways sent
a quarter more bytes per operation, which corresponds to about four. At 139 bytes per envelope, its logged key included, and 19.5 per operation, that leaves nothing of the 55 for checkpoints.
Of those 139, the signature and the trader's key are 96.

The compact envelope was not timed against the padded one on a cluster. By count, it saves about a third of a chunk.
