# Bug 743: a recovery took a read error for the end of data

**Found by** an independent test of the recovery tools. One page in an older file of the only ledger log gave EIO while `recover plan --lost everything` ran. The plan restored batch 33 of 599, and `install` deleted the rest.
EIO in a matcher's logs also shortened a plan, and EIO in the amendments files dropped a pending amendment.

**Cause.** The tools use the nodes' readers, which treat EIO as damage and continue, because a node gets the data from its peers. The fix of bug 670 covered only the part of a ledger log that is scanned when it is opened.

**Fix.** `plan` and `install` read each data directory through a wrapper that records the first failed read and reports it as an unavailable source. Both commands fail if it has recorded one, whatever the reader made of it.
The one exception is the planner's reading of ledger logs: there the error is recorded, and fails the plan unless the other sources show that no settled batch is missing. The record of the reached batch, which the command reads earlier, now fails on EIO too.

**Cost.** A directory with a permanently bad sector in a file that the command needs must be omitted, moved away, or copied with zeros for that sector. `install` no longer overwrites an unreadable record with a recomputed one.

**Tests.** `TestReadErrorOfALedgerNodeChangesNoPlan`, `TestReadErrorOfAMatcherChangesNoPlan` and `TestInstallOverwritesNoUnreadableAmendment` fail one read at a time, and require a refusal or the same plan.
