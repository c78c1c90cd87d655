# Bug 132: a recovery stores a placeholder for each skipped batch

**Found by** a review of the journal.

**Open.** The installation grows with the outage. A fix needs ranges in the ledger's log, index, archive and streams. The bridges' delay and the missing bound on a slice have no test.

**Test.** Expected to fail: `TestInstallationDoesNotGrowWithTheSkippedBatches`.
