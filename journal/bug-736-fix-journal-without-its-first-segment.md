# A FIX journal without its first segment started as an empty one

**Found by** an independent test of the clients and bridges. After an incomplete restore the bridge forgot its open orders, and gave no warning.

**Cause.** Replay skips the entries before the first checkpoint, which pruning leaves, and a journal without a checkpoint counted as new.

**Fix.** A journal with entries and no checkpoint is refused, and the error names its first segment.

**Test.** `TestJournalWithoutItsFirstSegmentIsRefused`.
