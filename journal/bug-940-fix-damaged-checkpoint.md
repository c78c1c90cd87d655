# A FIX journal with a damaged checkpoint cancelled nothing

**Found by** an independent test of the fix of bug 750. With `--cancel-on-disconnect` and one flipped bit in the journal's only checkpoint, 3 orders of intact entries traded after the start.

**Cause.** `scanJournal` applied entries only after a checkpoint.

**Fix.** Without one, it collects the orders of the intact entries in an empty state. Its error says that other orders may be open.
Two faults of that path were found by reading: it dropped the orders that a cancel had claimed, and `listEarlierRequests` panicked if no intact entry had a batch.

**Cost.** The checkpoint holds the directory's identity. A start with another session's directory and no intact checkpoint cancels those of that session's orders that belong to the same trader.

**Tests.** `TestDamagedCheckpointHidesNoLaterOrder`, `TestDamagedEntryHidesNoLaterClaim`, `TestDamagedJournalMayHaveRequestsAndNoBatch`.
