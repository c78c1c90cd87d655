# Bug 1502: a plan does not continue from a snapshot in a matcher's directory

**Symptom.** A network has three ledger nodes, no archive and a snapshot every 50 batches. One node stops at batch 48. At batch 71 every node stops, and the other two lose their disks.
All seven matchers have the certified snapshot of batch 50 and the inputs after it, so only the records of batches 49 and 50 are on no disk.
`recover plan --lost ledger` refuses. `--lost everything` restores batch 48, prints `MISSING: batch 49 and every later one`, and so voids batches 49 to 71, which clients saw settle.
With an archive, the same faults ended in a `--lost ledger` plan that lost nothing.

**Cause.** `continueFromLaterSnapshot` and `writeBaseSnapshot` read only the stores and the spools. The snapshots in a matcher's directory were no candidates.

**Fix.** `listCertifiedSnapshots` lists the copies of every source, and the plan continues from the first intact one after its last result. The same copy accompanies the plan.
A snapshot in a directory is stable only once its batch has settled, so the plan never gives up records in order to reach an unsettled batch.

| Option | Outcome |
|---|---|
| Offer only the snapshot at which a directory's replay starts | Not built. It misses the later snapshot of a directory whose oldest one, or whose inputs, are damaged |
| Offer every stable snapshot | Chosen |

**Consequence.** Without an archive, `--lost ledger` now succeeds with `lost_records` where it refused. It does so too if the operator omits `--archive`, and prints `MISSING`.

**Wrong guess.** That ledger nodes without stores would need changes for a permanent gap. They install the plan, become ready and complete, and refill a wiped sibling as they are.

**Limit.** A directory's replay starts only at its oldest snapshot. After a later one, the results must come from another source.

**Tests.** `TestPlanWithoutAnArchiveContinuesFromAMatchersSnapshot` runs the recovered network, and then wipes a ledger node. `TestPlanSkipsAnAlteredSnapshotOfAMatcher` damages one copy. Both fail without the fix.
On real processes, with a survivor at batch 43, `--lost ledger` refused before the fix. After it, the plan restored batch 67 without the records of 44 to 50, and the network settled 600 more batches.

## A forgotten archive

**Found by** an independent audit of 0.6.0, from the consequence above.

**Fix.** Lost records now [need their range](bug-1044-plan-ignores-a-later-snapshot.md). `--lost everything` accepts any loss at the end, so without stores it also fails if a directory has a spool or the record of a directory store, unless `--lost-archive` is given.

**Limits.** A ledger node's directory shows no bucket, and no directory shows that one of several stores was omitted.

**Test.** `TestPlanRefusesAForgottenArchive`.

**Wrong guess.** That the directory `stores` shows an archive. Release 0.5.0 created it on every node, as `TestDisasterAfterAMoveOfAnEarlierRelease` showed, so only a record's name counts.
