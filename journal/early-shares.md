# Opening a batch with its finalize votes

## Problem

A matcher sent its shares after the finalization, so each batch waited for one more all-to-all exchange: a hop, the transfer of 16 bytes per envelope to each peer, and the slowest of five matchers.
On separate machines that took 3.7 ms at the median with 50 ms batches, and 15 to 16 ms with large ones. Across three sites it took 25 ms.

## Options

| Option | Outcome |
|---|---|
| Shares with the finalize vote | Unsafe. One correct and two faulty shares open a block that may be abandoned |
| The vector early and encrypted; its key after the finalization | Not built. It hides the transfer, and keeps the hop |
| The same, with the key divided among the matchers, who publish their fragments with their finalize votes | Chosen. No message follows the finalization |
| Send each fragment to its matcher with the notarize vote | Not built. A matcher would hold only those of the votes that preceded its own, and five such sets need not have five keys in common |
| The cut signature with the finalize vote | Unsafe. A correct matcher would sign two headers of one batch if the block were abandoned |

## Mechanism

Each matcher j gives each peer i a random seed. Its *mask* for i and block B is SHA-256(seed, B). Matcher i encrypts its vector of B under a key of its own, divides that key with a polynomial of degree 4,
and sends each fragment XOR that fragment's mask. It adds a hash of each mask, so that a wrong one is skipped. Matcher j sends its seven masks of B with its finalize vote for B, or when it learns that B is finalized.
The seed travels in the same message, so a lost one heals with the next batch. The first batch after a connection, and a vector that is not ready before the finalization, are sent unencrypted afterwards, as before.

## Why P6 holds

1. The faulty matchers know their own two masks for a correct matcher's key. Four fragments say nothing of a polynomial of degree 4, so they need the masks of three correct matchers.
2. A correct matcher sends masks of B only after its synced finalize vote for B, or after B's finalization. Three such votes and the faulty matchers' two are a finalization.
   So they can read a vector exactly when they could finalize B. Before, they could do the same by sending their votes to one correct matcher, and waiting for its shares.
3. A mask depends on the block's digest, which covers its view and ancestors. Those of an equivocating leader's other block, or of the same cut in a later view, unwrap nothing.
4. The vector has the envelopes that are first admitted if B is finalized. Verdicts are a function of the chain, so an invalid copy still opens no pending envelope.
5. It is encrypted only if B's own state closes its batch. At a switch of the mode, the vector waits for the last close.
6. A seed is replaced whenever its link changes, so a replaced key's process keeps none that matters. A suspended peer's link can change unnoticed, so it gets a new seed in each message.

The length of a vector shows the number of admitted envelopes before the finalization. Every matcher computes that number itself at that time.

## Why P7 holds

All five correct matchers send their masks at the latest when they finalize B, and each correct vector is wrapped for all of them. Wrong masks and seeds thus cost nothing.
A matcher that lacks masks, because a peer has restarted or has caught up by many blocks at once, requests the unencrypted vectors after a view timeout. Acceptance is unchanged, and takes decrypted vectors.

## Gain

In the simulator's virtual time, with this change alone. Vectors there are a few shares long, so these figures exclude the transfer.

| `BenchmarkFaultyMatchers`, 50 ms batches; `BenchmarkSiteLatency` | p99 before, ms | After |
|---|---|---|
| One site | 65 | 64 |
| Four sites within 8 ms | 81 | 79 |
| The same with two dead matchers | 92 | 88 |
| Three sites within 80 ms, together with the [proposal timeout](slow-matchers.md) | 351 | 335 |

On real processes, at 200,000 operations/s on four nearby sites, the median time from the finalization to the keys fell from 3.4 and 3.5 ms to 0.4 and 0.3, and its p99 from 7.9 and 9.4 to 2.6 and 2.2.
[Those runs](slow-matchers.md#on-real-processes) include other changes, none of which affects that stage on a healthy network. In their last two phases the median was 2.2 to 3.2 ms against 3.6 to 3.8, because the verdicts were often late.

It gains nothing when the verdicts take longer than the vote, as they did at 2,000,000 operations/s. It costs one AES pass per vector, and a message of 190 bytes to each peer in the same write as the finalize vote.

## Tests

`TestBatchOpensWithoutAMessageThatFollowsItsFinalization`, `TestAbandonedBlockGetsOnlyTheMasksOfItsFinalizeVotes` and the others in `escrow_masks_test.go`; `TestAnyFiveMasksUnwrapAKeyAndFewerGiveAnother`.
The simulator checks each mask against its sender's votes, tries four masks on real vectors, and counts the shares of each encrypted vector whose block is finalized. It finds both injected bugs with its first seed.
One other model has read the construction and its code, and found no fault; no cryptographer has.
