# Bug 1045: a damaged old segment blocked the installation

**Found by** an independent test of the recovery tools. One bit of an old segment of results flipped in the only store, and the ledger's disks were lost. The inputs were complete.
Every `install` failed with "stored data is corrupt". With pruning it succeeded, and the segment stayed unreadable.

**Cause.** The search for lost segments compared only names, and the installer took only an absent object for lost.

**Fix.** The search verifies each segment, and one without an intact copy counts as lost. The plan recomputes it, and the installation replaces it. If the inputs are gone too, the installation passes it like an absent one.

**Cost.** `--lost ledger` and `--lost everything` read one copy of every archived result, so a plan's time grows with the archive. An empty ledger node that does not prune reads them once more. Neither was measured.
`--lost matchers` still compares only names.

**Test.** `TestRecoveryTreatsADamagedSegmentAsLost`. The reproduction on real processes passes with and without pruning.

**Measured cost.** For 4,020 batches in 100 MB of segments, `recover plan` took 8.5 to 9.8 s of CPU time instead of 2.6 to 2.7 s, in three alternating runs on a busy machine.
