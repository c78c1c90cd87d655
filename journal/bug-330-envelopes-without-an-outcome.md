# Untraced reports of envelopes without an outcome

- **Found by** earlier benchmarks (1, 5, 12, 13 and 603 envelopes), a seeded test (one), and a run that timed out. An SDK also once refused every call with its quota unacknowledged.
- **Status.** Not reproduced, and not fixed. Those runs were not repeated, and their cause is unknown.
- **Obstacle.** `kiwara bench` checked the history as a stream and did not keep it, so a violation named only the trader, the nonce and the batch.

## Keeping the history

`kiwara bench` now saves the history around a violation, with the nodes' logs, and `--print-history` prints it. The cause of the old reports is still unknown.

| Option | Result |
|---|---|
| Store the whole history | Not built. At about 125 bytes per operation, a minute at 2,000,000/s is 15 GB, written to the disk that the nodes sync |
| Print the violation's trader only | Not built. A wrong price comes from other traders' orders, and violations have no structured trader |
| Retain the last 256 MiB of encoded parts, and every part of an unchecked batch; write them on a violation | Chosen. A correct run writes nothing, and the parts are the bytes that the checker has already read |

An envelope without an outcome is recorded when its client closes, so it is always among the last parts, together with its connection's last settlements. Those show whether the stream was behind.
The settlements of its own batch are missing if more than 256 MiB followed them.

- **Tests.** `TestEnvelopeWithoutAnOutcomeCanBeTraced`, `TestUncheckedBatchesAreRetainedBeyondTheLimit`, and the second run on an existing cluster in `TestRun`.

## A likely cause

[Bug 1221](bug-1221-lagging-streams.md) reproduced the same report, in three runs. Every such envelope was never admitted, and awaited the confirmation of its expiry when `bench` stopped.
The earlier runs were not kept, so that this explains them is an inference. The violation now says whether the envelope was admitted.
