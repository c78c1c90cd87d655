# Bug 615: a matcher with a hung disk reported ready

**Found by** an independent test of disk faults. `can-stop` counted two such matchers, and the approved stop halted the network.

**Cause.** Only a sync that returned could set the error.

**Fix.** A matcher is not ready once the sync of any log has run for 3 s. With 128 MiB of votes and blocks waiting it stops taking more, as after a failed sync.

**Cost.** A hang shows after 3 s, and a disk that slow makes readiness alternate.

**Test.** `TestHungSyncIsReportedAndBoundsTheVotes`.
