# Disaster recovery

## The problem

With every matcher disk empty, the matchers refused to sign for ever, although the ledger was intact. With every ledger disk empty or old, the
ledger stalled, because matchers keep ten results. Reading the stored formats showed three obstacles:

- Results are not a matcher's whole state. They omit dead-man switches, the unrecorded rest of a mass close, and the history debt.
- Matchers store no result certificates, and results reach the archive up to 100 s late. So a lost ledger takes the only certificates of its last batches with it.
  The first guess, that restoring the ledger needs no signatures, was wrong.
- Almost every component assumes consecutive batch numbers.

## One signed plan for all three losses

Five operators sign one offline plan: the recomputed result headers, a snapshot, and a live amendment with its confirmations. Installing it writes ordinary
files, so a node has no recovery mode. A plan is deterministic, which lets each operator rebuild it and compare one digest. Consensus restarts at a
view and height of 65,536 times the batch number, so an absent matcher joins by the usual snapshot download, even with its old disk.

## Rebuilding a matcher's state

| Option | Outcome |
|---|---|
| Replay the archived inputs only | They lag about 5 s, so settled batches would be lost. It also needs an archive |
| Add the missing state to the results | A new record in every layer, and no help under rules 1. Not built |
| Apply results, and keep open orders | A switch armed or a mass close begun in the gap would be forgotten. A `cancel_all` of two orders plus a switch looks like two cancels, so the affected traders cannot be identified |
| **Apply results, and fire every dead-man switch** | Chosen. No trader could cancel during the outage, and acknowledged cancels may be lost |

On 48 random histories under both rules, the rebuilt snapshot equals the cleared one, apart from that state and the order of holdings.
A running network checks it again, when the ledger compares its state with the next certified roots.

## Skipping batch numbers

Running the lost numbers again as empty batches would give a number two cuts, and after a total loss two results. Real gaps would change the log, its index,
the archive's object names, backfill, streams and audits. Instead the ledger stores a placeholder per skipped batch, which the amendment authenticates and
the hash chain passes through. A lost matcher also skips by elapsed time, although its ledger bounds the last cut, because a backup can look like a current directory.

The cost grows with the outage. On a busy 32-core machine, 23 hours (418,580 placeholders) took 12.5 s and 291 MB on a node with three of 32 shards.
All 41 nodes, on that one machine, were ready 47 s after their start.
Planning 220 batches with 765,000 operations took 3.3 s from the ledger, and 7.1 s from seven matchers' inputs. Each figure is one run.

The simulator showed that a ledger node announces placeholders while it replays them, so a gateway could have served a read as of a lost number.
Gateways now wait until the watermark has passed them.

## Escrow

Master keys are derived from the epoch number, and a lost amendment may have started an epoch that nobody remembers. Each recovery therefore adds 1,000.
