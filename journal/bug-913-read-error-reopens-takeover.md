# Bug 913: a transient read error reopened a finished move

**Found by** an independent test of the core.

**Symptom.** The original hosts of a shard were replaced, wiped and revoked. Every node restarted, and the added hosts got EIO on their logs for 3 s. The matchers then awaited the revoked hosts for good.

**Cause.** An added host took its unreadable log for one that ends before the effective batch, and wrote `joining`. Since the fix of bug 790, matchers await revoked hosts while their successors are joining.

**Fix.** With read errors, the host does not write that file if its directory shows the takeover: by `taken-over` or, for a move of release 0.4.0, by a snapshot from the effective batch on.
It still counts as joining in that run, because it may lack batches of the earlier placement.

**Limit.** A move that release 0.4.0 finished less than a snapshot interval ago has neither file.

**Cost.** None. **Test.** `TestTransientReadErrorDoesNotReopenATakeover`.
The reproduction, which replaces two hosts, already passed once after the fix of bug 792, since the third host stores the takeover. A copy that replaces all three fails without this fix, and passes with it.
