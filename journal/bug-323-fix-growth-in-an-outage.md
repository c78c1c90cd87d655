# The FIX bridge grew for as long as an outage lasted

**Found by** an independent test of the bridges. With `--cancel-on-disconnect` and no reachable gateway, 20,000 orders got 200,000 OrderCancelRejects in 60 s, and memory grew from 67 to 217 MiB.

**Cause.** Each retry of a cancel was a journaled request, and each failure queued a report.

**Fix.** [Those cancels are no longer requests](bug-312-fix-cancel-on-disconnect.md), so a failure stores nothing.

**Test.** `TestAbandonedOrdersAreCancelledUntilTheyClose`.

## Memory grew with each order

**Cause.** Until a sequence reset, the bridge kept in memory each closed order, the ClOrdID of each order and cancel, and the position of each sent message.

**Fix.** Beyond a fixed number, these go to unnamed scratch files in the state directory: append-only records, and hash tables that are added and never rehashed. A replay of the journal rebuilds them, so no stored format changes.
An error in one fails the journal before anything that depends on it is stored or sent.

**Rejected.** A checkpoint within a session must forget ClOrdIDs and sent messages, so a repeated ClOrdID could trade and a resend request could get a gap fill for a report. A limit on a session's orders stops a broker that never resets.

**Measured.** After 1,000,000 closed orders without a journal, the heap has 6 MiB, against 185 MiB with the same structures in memory. A real bridge took 120,000 orders, was killed, and still rejected their duplicates and resent their reports.

**Cost.** On a loaded machine, applying an order took 18 to 22 µs instead of 7 µs in that run, and the reset 0.8 to 0.9 s instead of 0.2 to 0.3 s (two runs each). A session's first 50,000 orders use no hash table on disk.

**Tests.** `TestSessionWithoutAResetHasBoundedMemory`, and those in `scratch_test.go`.

## Why no fix is possible for the journal

Until a reset, the initiator may request any report again, and must get a rejection for any ClOrdID that it repeats. It chooses those IDs, so they are stored nowhere else and cannot be summarized in bounded space.
Only the initiator can reset the sequence without losing messages.
`TestSessionWithoutAResetHasABoundedJournal` is expected to fail.

That is now a stated limit in the manual. The exchange's records cannot replace the journal, because sequence numbers, sent messages and the bridge's own rejections never reach a batch. `TestOnlyASequenceResetDropsAConfirmedMessage` replaces the expected failure.
