# Bug 3540: `can-stop --wipe` approves deleting the last copy of batches that the stores have lost

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 1: a failed safety control that loses records. It needs the loss of a pruned segment in every store, and a replica that still has it.
- **Promise.** I7, docs/operations.md "Stopping a node safely": "`--wipe` also checks that no data would be lost". Also C7: `missing_count` counts the batches without a known intact copy.
- **Symptom.** ledger0 and ledger1 have pruned batches 1 to 60, and both stores are lost. Their statuses say `no store has results/0000/000000000001.segment`, with `archived_batch` 0, and also `missing_count` 0 and `verified` from batch 1.
  `can-stop ledger:2 --wipe` prints `ledger:2 can be wiped now`, although only that disk has those batches. After the wipe, `statement` fails for them with `no ledger replica can answer at this batch`.

## Steps

1. Form a network with 4 shards, three ledger nodes, `snapshot_interval_batches` 30 and two directory stores. Give ledger0 and ledger1 `retained_batches` 60, and ledger2 none.
2. Make a transfer, and wait until `pruned_batch` of the first two has passed its batch. Stop ledger2.
3. Delete both stores, and create them again with `archive init --marker`.
4. Wait until `kiwara status` of ledger0 says `no store has`. Run `kiwara can-stop ledger:2 matcher0 --wipe`, which exits with 0.
5. Empty ledger2's data directory, start it, and run `kiwara statement` as the sender.

**Runs.** 2 of 2. **Control:** if one store survives, the statement lists the transfer after the same wipe.

Equal settings suffice. In a further run all three nodes pruned, and ledger2 had been down since batch 100. The command approved at once, after a failed statement, and after a restart of both siblings.
When ledger2 was started with its data instead, it uploaded the segment of batch 1 again, and the statement listed the transfer.

## Cause

`Repairer.ListVerified` in `internal/ledger/recovery/holding.go` counts every pruned batch as verified for good, on the evidence of the check that preceded its pruning. It does not even subtract `unarchived`, as `ListStored` does, and the uploader's denials never reach that set.
`checkVerified` in `internal/operator/maintenance/ledger.go` reads only that list. It ignores `archive.error` and `archived_batch`, which `checkSpools` does read for a matcher.

By reading, the answer is the same for a running target, and while the stores are only unreachable. The release of a former voter uses the same list.

## Fix

A status is no evidence for a pruned batch, so whoever is about to give up a local copy reads the archive.

- `can-stop --wipe` reads, and verifies, each segment with a batch that the target may hold and a sibling has pruned. It reads nothing if a read quorum has local copies of all of them. Without a store to read, it refuses.
- A former voter reads back the same segments before it releases a shard or exits, and uploads the lost ones from its log. One store suffices. A failure shows in `archive.error`.

The tester suggested trusting `archived_batch` without an error. That misses a lost segment behind an intact `progress`, and a list of names misses a corrupt one.

**Cost.** For a silent target, or one that never prunes, the command downloads everything that the siblings have pruned of its shards, and the statuses age meanwhile. A silent node is never approved while the stores lack a pruned segment.
The command needs access to a store. A release waits for one too. No format or message changes.

**Not changed.** `missing_count` and `verified` still count a pruned batch without reading it again.

**Tests.** `TestLastLocalCopyIsNotWipedWhileTheArchiveLacksPrunedBatches`, `TestFormerVoterIsReleasedOnlyOnceAStoreHasWhatTheVotersHavePruned`.
