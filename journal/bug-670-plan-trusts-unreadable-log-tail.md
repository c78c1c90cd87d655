# Bug 670: a plan trusted a log whose end was unreadable

**Found by** an independent attempt to break the fix of bug 650. The last pages of a ledger log gave EIO while `recover plan --lost matchers` ran. The plan reported no missing batch and voided a confirmed transfer. Release 0.4.0 does the same.

**Cause.** The planner counted a log with read errors as a replica that ends at its last readable batch.

**Fix.** Such a log no longer shows where a replica ends. Unless the other sources show that no settled batch is missing, the planner refuses and names the node, also with `--lost everything`.

**Cost.** A permanent read error needs another replica, or `--lost everything` with a readable copy of the directory or without it.

**Test.** `TestPlanRefusesAnUnreadableLogThatMayHoldSettledBatches`.
