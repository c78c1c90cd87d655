# Bug 1044: a plan ignores a snapshot beyond the archived results

**Found by** an independent test of the recovery tools. The archive was switched on in a running network, and the ledger's disks were lost while the old results were still being uploaded.
`--lost everything` restored batch 40 or 120 of about 1,800, although the stores had a current certified snapshot. The plan printed `MISSING`.

**Cause.** `collectResults` starts at the newest snapshot within the archived results, and ends at the first batch that no source has.

## Attempt that failed

A prototype continued from the newest archived snapshot wherever the results ended, and started empty ledger nodes there. In a simulated cluster it restored the later batches, and the network resumed. It had two faults:

- No hash chain links such a snapshot to the earlier batches. With a first chain up to batch 60, and the snapshots of a second chain ([bug 922](../README.md#known-issues)) from batch 80, the plan restored batch 100 of the second chain without an error. That drops every batch of the first chain. The present planner restores batch 60.
- Segments are uploaded in order, so the archived results still ended at batch 40 when the network had run 130 batches past the recovery.

A fix needs evidence that the snapshot belongs to the same chain, an archive that can pass a gap, and an installation for stale survivors and for networks that had rules 1.

## Fix

The planner continues from the next intact snapshot wherever no source has a batch, and the plan lists those ranges as `lost_records`, which its digest covers. The last such snapshot accompanies the plan.
`install` starts each log that ends before it there, as a download does, and adds the earlier batches that the stores or the plan have. It records the ranges in `lost-batches`, and the uploader passes a segment that overlaps one and that it cannot build.

| Option | Outcome |
|---|---|
| Upload the newest segment before the backlog | Not built. It leaves the first minute or two, in which the newest snapshot still follows every archived result, and does nothing for a lost segment of inputs |
| Let `install` advance each store's `progress` | Rejected. An abandoned plan would stop the real ledger nodes from uploading their backlog, and a plan that is built again would take that batch for settled |
| Let the uploader pass any segment that it cannot build | Rejected. A replica that is still backfilling would pass segments that its siblings hold, and the status would call them archived |
| Refuse networks that have had rules 1 | Rejected. They would lose settled balances to keep old orders' original quantities and market data |

**Wrong guess.** That the snapshot needs evidence of belonging to the same chain. No such evidence can exist: the batches that would link it are the lost ones, so an archive of one chain and one of two chains hold equally valid objects.
The planner must treat both alike. The first needs one fault, and ending early there undoes settled batches. The second needs backups of every node and silent stores, since empty disks now sign nothing, and then either choice undoes one chain. The plan says that no chain links the snapshot.

**Limits.** The segments at both ends of a lost range are never archived, because a segment has no partial form. A node that prunes and starts empty drops its part of the last one when that is due. The archived inputs can recompute it.
One with a log deletes nothing that may be the only copy, so its pruning stops there.

**Tests.** `TestPlanContinuesFromASnapshotBeyondTheArchivedResults`, with and without pruning and under rules 1, and `TestLostLedgerContinuesFromASnapshotWithAStaleSurvivor` run the recovered network until it has verified its state and archived new batches.

## The jump needs the operator's word

**Found by** an independent audit of 0.6.0: the jump was the default, so a second chain's snapshot or an omitted source cost only a `MISSING` line and exit status 0.

**Fix.** No evidence can exist, so the planner refuses until `--accept-lost-records` names exactly the ranges that its sources lack. That includes the batches of a lost segment that it cannot recompute, unless the ledger survives.
A flag without a range was rejected, because a runbook would carry it into a recovery with a forgotten source.

**Cost.** One more run of the planner, and the same flag for each signer and each later plan that passes the range.

**Tests.** `TestPlanSkipsOnlyTheRecordsThatTheRequestNames` and `TestPlanJoinsNoSecondChainAfterLostBatches`.
