# Bug 1144: the halt of bug 1003 remains if the previous process starts first

- **Found by** an independent attempt to break the fix of bug 1003. Release 0.4.0 passes its reproduction. It is open, and no fix was attempted.
- **Symptom.** The previous process started 4 s before its siblings and exited. Nothing settled until it was started again, which its message now says.
- **Cause.** The matchers' survey needs its answer, but it exits after 2 s without a sibling, because it cannot tell that from its retirement.
- **Test.** `TestPreviousLedgerProcessOutlastsALateStartOfItsSiblings` is expected to fail.
