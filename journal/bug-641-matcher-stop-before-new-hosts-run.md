# Bug 641: `can-stop` approves a matcher that cannot restart during a move (open)

**Found by** an independent attempt to break the fix of [bug 107](bug-107-restored-matchers-fork.md), which causes it.

**Symptom.** A move's effective batch passes before most new hosts of a shard have started. The network settles on the old hosts, and `can-stop` approves a matcher, which does not sign after its restart until the new hosts run.

**Why the fix of 107 stays.** The wait prevents a fork, and the restarted matcher is not ready, so `can-stop` refuses the third.

**Not tried.** A matcher's status could name the hosts that a restart would wait for. `can-stop` cannot use the ledger nodes' own statuses, because they need not be among its targets.

**Test.** `TestMatcherIsNotStoppedWhileItCouldNotRestart` is expected to fail.
