# Bug 970: a starting matcher's search missed the archive's later batches

**Found by** an independent test of the recovery tools. It is a remainder of bug 922.

**Symptom.** Every matcher had both stores, and the nodes settled archived batch numbers again. They were restored from backups that preceded the archive or the upgrade from 0.4.0,
or were empty after two matcher keys had been replaced.

**Cause.** The search ended unless one of the two segments after the log had a certificate whose five signatures all verified. Only an empty matcher listed the snapshots.

**Fix.** Where the certificates end, the search tries the three newest and the three oldest snapshots after that batch, and then follows the segments that have no certificate.
Three valid signatures suffice (`protocol.ErrPartlyVerified`), because one is an honest matcher's. Fewer would let faulty matchers block every start.

**Cost.** Each start lists `snapshots/` in each store, within the same timeouts.

**Limits.** Inputs of release 0.4.0 after its last snapshot show nothing, and neither does a certificate with fewer than three signatures by keys that the matcher knows. The known issue of bug 922 says so.

**Test.** `TestProbeFindsBatchesAfterAGap`. The tester's script passes in its three modes.
