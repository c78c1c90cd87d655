# Bug 132: a recovery stores a placeholder for each skipped batch

**Found by** a review of the journal.

**Open.** The installation grows with the outage. A fix needs ranges in the ledger's log, index, archive and streams.

**Test.** Expected to fail: `TestInstallationDoesNotGrowWithTheSkippedBatches`.

## Attempt that failed

`install` wrote only the last placeholder, in a new volume. The history no longer listed the skipped range as a gap, and built a placeholder for each read in it. The installation then stopped growing, and the network resumed. But:

- The work only moved. Each ledger node still applied every skipped batch at its first start, and archived it: 1,919 objects per store after an outage of one hour, with the tests' 4 shards and segments of 40 batches.
- A log cannot be truncated across a volume, so a node kept the range of an abandoned plan, which is [bug 740](bug-740-replaced-plan-on-a-ledger-node.md).
- The scan that audits use stopped at the range, and read no later batch.

Six tests of `internal/operator/recover` failed, some only because the prototype's reads hid void records from `install`. It was undone.
The archive cannot omit the range either: readers of 0.4.0 expect consecutive segments, and its ledger nodes fetch every placeholder. The growth costs time and space, and loses nothing.

**A slice's size** has no bound on purpose. A bound was tried, and [stopped settlement](ledger-commit.md#slices-above-the-frame-limit) at a larger slice. `TestMessageOfAnyLengthArrivesOnceThreeMatchersHaveOfferedIt` covers the transfer.
The bridges' delay after a recovery was not measured.
