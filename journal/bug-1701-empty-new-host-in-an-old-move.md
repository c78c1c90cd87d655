# Bug 1701: an empty new host completed a read quorum in a move that release 0.5.0 had left unfinished

**Found by** one failure of `TestMoveOfAnEarlierRelease/joining` on a busy machine, whose matcher had completed its survey without the previous hosts.

**Symptom.** Hosts 0, 1 and 2 are being replaced by 2, 3 and 4. Under release 0.5.0, hosts 0 and 1 settle batch 12, after the effective batch 5, while host 2 is at batch 8.
After the upgrade, host 2 announces batch 8, which states no voters and so implies the new hosts. Host 4 has never run, and announces batch 0 as a witness. The survey ends at 8. Matchers that were restored from backups could then fork.

**Cause.** A [joining](ledger-inventories.md#the-upgrade) host withheld only the batches from the effective one on, because only those imply the wrong voters. But a read quorum takes its voters from one host and counts the others at any batch.
The test usually passed because host 4 copied past the effective batch before host 2 did.

**Fix.** A joining host announces no batch without stated voters until it has reached its bound. In a move under this release, every batch after the amendment states them, so a new host waits only while it is too far behind to be ready.

**Test.** `TestEmptyNewHostOfRelease050AndALaggingHostAreNoReadQuorum`, which failed with a survey that ended at batch 8.
