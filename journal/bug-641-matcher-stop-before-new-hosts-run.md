# Bug 641: `can-stop` approves a matcher that cannot restart during a move

**Found by** an independent attempt to break the fix of [bug 107](bug-107-restored-matchers-fork.md), which causes it.

**Symptom.** A move's effective batch passes before most new hosts of a shard have started. The network settles on the old hosts, and `can-stop` approves a matcher, which does not sign after its restart until the new hosts run.

**Why the fix of 107 stays.** The wait prevents a fork, and the restarted matcher is not ready, so `can-stop` refuses the third.

**Fix.** `can-stop` refuses a ready matcher that is connected to less than a majority of some shard's hosts in the placement in force, and names them. It reads the matcher's own `disconnected_peers`, because the ledger nodes need not be among its targets.

**Limit.** `can-stop` reserves nothing: a matcher that is stopped before the effective batch and started after it still waits for the new hosts.

**Test.** `TestMatcherIsNotStoppedWhileItCouldNotRestart` fails without the fix. Its statuses now list the disconnected peers, as those of real nodes do.
