# Opening escrowed batches

**Problem.** With escrow no reveal window hides any work, so everything between finalization and clearing is the trader's time.
The stage must also never send a share early, and never strand a finalized batch. The options were compared by argument and by tests.

## One interface for both modes

Close logic was spread over the pipeline, the reporter, the chunk cache and the verdicts, and the audit had its own copy of the batch loop.
Now `opening.Stage` takes cuts and yields inputs, a `Switch` selects the stage by the header's epoch, and the audit drives the real pipeline
through an environment without peers or time. The audit's escrow support was then one read of the key log.

## What runs when

| When | Work |
|---|---|
| A chunk is verified | Its shares, cached on the chunk so that they need no eviction of their own |
| Consensus votes | Verdicts, the clearing input, the list of admitted envelopes, and the encoded vector |
| The cut is final | One broadcast, the consistency check, and decryption; both in parallel |
| Clearing runs | The sync of the keys, in a log of their own so that it never waits for chunk data |

Preparing the vector before finality is the dangerous step. A prepared batch is therefore not in the list that requests search,
and a request is answered only with a vector that was already broadcast.

## Recovering keys

| Option | Cost | |
|---|---|---|
| f + 1 equal digests, then fetch one vector | Two more message kinds, a second round trip, and rotation past a lying source | Not built |
| f + 1 equal vectors | Up to 96 bytes per envelope, as for shares, beside at least 206 for the envelope itself | Chosen |

Shares and keys then have one message format, one collector and one request.

Logged keys alone are not enough. If two correct matchers accept with the faulty pair's vectors, the other three see only two key vectors and three
share vectors. So a matcher that restarts with logged keys still computes its shares of every batch that the cuts do not prove settled.

## Limits

A vector of 32 full gateways would exceed the largest message and halt the network for good, so vectors travel in parts of 256 KiB.

A liar that corrupts its last share would cost a whole pass for each of 20 subsets. Each subset therefore starts with the ranges at which earlier ones failed.

A separate parameter for a cut's bytes would have needed a new report format. Instead a chunk's size is its envelope count or its length in
units of 512 bytes, whichever is more. Existing limits then bound bytes too, and the references of existing chunks do not change.

## Withheld shares after the digests

With vectors sent to three peers, two adjacent matchers that stayed connected and withheld theirs left two correct matchers with two vectors each. Every long batch then waited for the view timeout:
103 ms in a test with 1 ms links. A review by a model that did not write the code found it. A peer that requests shares now gets the vectors of the next 256 batches unrequested, and the second batch takes under 20 ms.
Four receivers would need no state, but would give up a third of the saving without any fault.
That did not help against two neighbours that were only slow, so vectors now go to [four peers](slow-matchers.md).
