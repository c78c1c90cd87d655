# Bug 3541: after the stores of a pruned ledger are lost, their replacements never get a result

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 2.
- **Promise.** J1 (results are archived within about 30 s) and J4. docs/archive.md says: "If all are lost and the disks are current, add an empty one", and "Ledger nodes fill the new one".
- **Symptom.** The new stores get no segment, not even of the batches that settle afterwards. `archived_batch` stays 0, with `no intact copy is available to upload: batch 1`. Pruning stops too, so the ledger's disks fill, and `audit`, the exports and `--follow` have no result to read.

## Steps

1. Form a network with 4 shards, `snapshot_interval_batches` 30, two directory stores and `retained_batches` 60. Wait until every ledger node has pruned.
2. Delete both stores, and create them again with `archive init --marker`.
3. Make a transfer. Six segments later, neither `results/` nor `pruned_batch` has advanced.

**Runs.** 2 of 2, and a third in which restarting two ledger nodes changed nothing. **Control:** if one store survives, the new one has the transfer's segment on every shard.

## Cause

`uploader.uploadSegment` in `internal/ledger/archive/uploader.go` uploads a shard's segments strictly in order, from `progress`. It passes a segment without a source only if the file `lost-batches` names it, which only `recover install` writes.

Bug 3010 stalls at the same line, because that file is not replicated. Here no recovery has taken place, so a fix that only spreads a plan's lost ranges does not help.
By reading, one pruned segment that every store has lost likewise stalls any later added store, and any repair by deleting `progress`.

## Suggested fix

Do not make later uploads depend on an earlier one. Upload the later segments, record the absent range in the store, and keep retrying it. Name that range in the status, and let pruning continue after it.

**Script:** `bug-3541-archiving-stops-after-lost-stores` (about 1 minute).
