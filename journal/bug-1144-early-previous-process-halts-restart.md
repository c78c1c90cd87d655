# Bug 1144: the halt of bug 1003 remains if the previous process starts first

- **Found by** an independent attempt to break the fix of bug 1003. Release 0.4.0 passes its reproduction. It is fixed, as the last section describes.
- **Symptom.** The previous process started 4 s before its siblings and exited. Nothing settled until it was started again, which its message now says.
- **Cause.** The matchers' survey needs its answer, but it exits after 2 s without a sibling, because it cannot tell that from its retirement.
- **Test.** `TestPreviousLedgerProcessOutlastsALateStartOfItsSiblings` is expected to fail.

## Fixed by certified voters

No timeout ends a ledger process. A replaced one exits only once each voter's [inventory](ledger-inventories.md) shows a batch of the new voters, and covers its own batches. From then on no read quorum needs it.

`TestPreviousProcessOutlastsALateStartOfItsSiblings` replaces the expected failure. It stops every node at four points of the replacement, and fails if the process exits at the effective batch.
One attempt to repeat the halt on processes passed with both releases, so it shows nothing about the fix.
