# Bug 723: new hosts that were catching up stopped settlement

**Found by** an independent test of the core. The fix of [bug 107](bug-107-restored-matchers-fork.md) had caused it.

**Symptom.** Two new hosts of a shard started 500 batches after the effective batch. Nothing settled for 2.2 s, although every old host ran.

**Cause.** The old placement stopped counting once a majority of the new one held the effective batch, however far the network had moved on.

**Fix.** The old placement counts until its hosts fence it, which they do only once a majority of the new hosts is ready. [Bug 724](bug-724-restarted-gateway-goes-back-during-move.md) has the mechanism and its cost.

**Rejected.** Delaying a new host's announcements until it has caught up would have widened bug 724.

**Test.** `TestLaggingNewHostsDoNotStopSettlement` fails without the fix. In the reproduction, the longest gap is 0.4 s.
