# A FIX bridge that started on a full disk cancelled nothing

**Found by** an independent test of the fix of bug 323. After 30,000 closed orders and a kill, each start exited with ENOSPC before it connected, and the open order traded.

**Cause.** The replay writes scratch files, and their error failed `openJournal`. A failed or blocked sync during the start had the same effect.

**Fix.** With `--cancel-on-disconnect`, a start that cannot open the journal reads it again, read-only and into memory. It continues with a failed journal, which cancels and exits.
A damaged or foreign journal is still refused, because the session's orders are then unknown.

**Cost.** Such a start replays twice, and holds the closed orders in memory.

**Tests.** `TestStartWithoutScratchFilesLoadsTheOrders`, `TestScannedJournalFollowsItsCancels`.
