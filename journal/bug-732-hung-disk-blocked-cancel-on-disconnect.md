# A hung disk disabled `--cancel-on-disconnect`

**Found by** an independent test of the clients and bridges. The journal's sync blocked, and the initiator disconnected. 40 s later its order traded.

**Cause.** A blocked sync stops the session, which then sees no disconnect, and the client's callbacks, which follow the cancels.

**Fix.** With that option, a sync or a pruning that takes 10 s fails the journal. The bridge then cancels and stops, as after any failed write (bug 312). The limit counts timer ticks, so a paused process does not reach it.
Calling `HandleDisconnect` before the last flush would not suffice: the session blocks once 16 rounds are queued.

**Cost.** The orders stay open for those 10 s. A disk that recovers later needs a restart of the bridge. Bug 751 extended the limit to the scratch files.

**Test.** `TestBlockedSyncFailsTheJournal`.
