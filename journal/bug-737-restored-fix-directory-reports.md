# A restored FIX directory repeats reports, and lacks later orders

**Found by** reading, in an independent test of the clients and bridges.

**Repeated reports: fixed.** A bridge with an old copy of its directory reported the fills since that copy again, without PossResend.
It cannot tell a copy from the original, so every report that is queued when a bridge starts to listen now has PossResend. The ExecID is that of any earlier report.
The cost is that the flag also appears after an ordinary restart. `TestRestart` shows it.

**Later orders: open.** An order that was replaced after the copy is reported as Canceled with the Text `replaced`. The replacement, like any order that the copy lacks, is not reported, requoted or cancelled on a disconnect.
`TestOldCopyOfTheDirectoryFollowsAReplaceThatItLacks` is expected to fail.

No fix was tried. The exchange stores no ClOrdID, so the bridge cannot name those orders, and their records look like those of the trader's other clients.
A fix needs order IDs that identify the directory.
