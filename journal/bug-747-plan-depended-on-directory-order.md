# Bug 747: a plan's refusal depended on the order of the directories

**Found by** an independent test of the recovery tools. With two ledger keys pending, the planner asked for the current directories of two nodes that it had been given, if the empty directories of the new keys came last.

**Cause.** The last listed log of a node decided whether that replica ends at the plan's last batch. That is right only among the logs of one directory.

**Fix.** A replica ends there if one of its directories is current, and none has a later batch or an unreadable end.

**Test.** `TestPlanIsIndependentOfTheOrderOfDirectories`.
