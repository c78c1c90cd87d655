# A FIX bridge that started on a full disk cancelled nothing

**Found by** an independent test of the fix of bug 323. After 30,000 closed orders and a kill, each start exited with ENOSPC before it connected, and the open order traded.

**Cause.** The replay writes scratch files, and their error failed `openJournal`. A failed or blocked sync during the start had the same effect.

**Fix.** With `--cancel-on-disconnect`, a start that cannot open the journal reads it again, read-only and into memory. It continues with a failed journal, which cancels and exits.
A foreign or unreadable journal is still refused, because the session's orders are then unknown.

**Cost.** Such a start replays twice, and holds the closed orders in memory.

**Tests.** `TestStartWithoutScratchFilesLoadsTheOrders`, `TestScannedJournalFollowsItsCancels`.

## A damaged journal cancelled nothing

**Fix.** Such a start now cancels the orders of the intact entries. After a gap it reads only orders and outcomes, because a cancel or a replace can refer to a lost entry.
It accepts no connection, and its error says that other orders may be open. On real processes, two of three orders closed after the second's entry was damaged.

**Test.** `TestDamagedJournalCancelsTheOrdersOfItsIntactEntries`, whose last check is expected to fail.

## The order of a damaged entry that was reported

The damaged entry was first taken for the only evidence of its order. But the journal also stores each report, which names the order.

**Fix.** After a gap, the scan tracks every order that opens without a request, and claims one when a stored report names it. On real processes all three orders now close, and the three that another client had placed between them stay open.

**Test.** `TestOrderOfADamagedEntryIsCancelledIfAnIntactReportNamesIt`.

## Why no fix is possible for the rest

If no report of the order was stored or is intact, nothing shows that it belongs to the session, and a cancel-all would close the orders of the trader's other clients.
An order whose request and opening are both damaged is left too, although a report may name it. That takes damage to two entries, and was not attempted.

## Fixed by sessions

From rules 5 the [records name the session](fix-exchange-sessions.md) that opened each order, and the session's ID is a file's name. A bridge whose journal is unusable fences the session, lists the trader's open orders, reads the batch that opened each, and cancels its own. The scan of a damaged journal is deleted.

**Cost.** One read of the history for each distinct opening batch, also of other clients' orders, in each round. A damaged directory of 0.5.0 has no session, so nothing is cancelled, and the error says so.

**Test.** `TestStartWithAnUnusableJournalCancelsExactlyTheSessionsOrders`, with every entry damaged or the log deleted.
