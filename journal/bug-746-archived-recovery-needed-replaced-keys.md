# Bug 746: an archived recovery needed replaced keys

**Found by** an independent test of the recovery tools. After a recovery and three replacements of matcher keys, a plan from the archive alone could not get five signatures for the first recovery.

**Cause.** Snapshots and blocks hold a recovery without signatures, and any other live amendment without confirmations. The operators had to sign them again, with the keys of that time.

**Fix.** Ledger nodes archive each live amendment as they have adopted it, as `amendments/DIGEST`, and check all of them at each start. The planner takes the signatures from there, for amendments that it has already authenticated.
A recovery is uploaded only once a batch has settled under it, so an abandoned plan leaves no copy.

**Cost.** One small object per amendment, and one read of it per store at each start. An archive that only release 0.4.0 has written lacks these objects; the planner then says to pass the amendment.

**Tests.** `TestArchivedRecoveryNeedsNoReplacedKey`. The reproduction on real processes passes.
