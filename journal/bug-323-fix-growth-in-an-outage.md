# The FIX bridge grew for as long as an outage lasted

**Found by** an independent test of the bridges. With `--cancel-on-disconnect` and no reachable gateway, 20,000 orders got 200,000 OrderCancelRejects in 60 s, and memory grew from 67 to 217 MiB.

**Cause.** Each retry of a cancel was a journaled request, and each failure queued a report.

**Fix.** [Those cancels are no longer requests](bug-312-fix-cancel-on-disconnect.md), so a failure stores nothing.

**Not fixed.** Memory and the journal still grow with each order until a sequence reset, because FIX lets the initiator request any message of the session again.

**Test.** `TestAbandonedOrdersAreCancelledUntilTheyClose`.

**The growth with each order is open,** and `TestSessionWithoutAResetHasBoundedMemory` is its expected failure. Two designs were considered, and neither was built.
A checkpoint within a session must forget ClOrdIDs and sent messages, so a repeated ClOrdID could trade and a resend request could get a gap fill for a report. A limit on a session's orders stops a broker that never resets.
