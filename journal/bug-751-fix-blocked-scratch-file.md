# A blocked scratch file disabled `--cancel-on-disconnect`

**Found by** an independent test of the fix of bug 323. After 60,000 closed orders a write to the archive blocked, and an order traded 25 s after the disconnect.

**Cause.** The archive is written under the journal's mutex, which the cancels need. The timeout of bug 732 covered only syncs and pruning.

**Fix.** The timeout now wraps the directory, so it covers every access of the journal and the scratch files, including those of a start and of a resend. After one timeout all further accesses fail at once.

**Cost.** With that option, each disk access runs on its own goroutine, and each read is copied.

**Test.** `TestBlockedScratchFileFailsTheJournal`.
