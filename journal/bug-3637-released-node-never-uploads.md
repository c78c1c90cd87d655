# Bug 3637: `can-stop --wipe` advises a repair that a node cannot make once it has released its shards

- **Found by** an independent tester, on real processes with the fix of 3540. **Priority** 3: the refusal is right, and no data is deleted. The advice is new; by reading, 0.6.0 approves the wipe (bug 3540).
- **Promise.** The command's message, `Keep it running with its data, and repair the stores, so that it uploads them`, and docs/operations.md, "Stopping a node safely".
- **Symptom.** Every shard has moved off ledger2, which has released them and kept the files. Both stores then lose a segment that the voters have pruned. `can-stop` refuses with that advice, but ledger2 uploads nothing, also after a restart. Its status has no shards and no `archive`.

## Steps

1. Form a network with 8 shards, three ledger nodes, `snapshot_interval_batches` 30 and two directory stores. Give ledger0 and ledger1 `retained_batches` 60, and ledger2 none.
2. Run `amendment rebalance --add ledger3/descriptor.json --remove ledger:2`, and wait until ledger2 has no shards.
3. Delete `results/0003/000000000001.segment` from both stores. Run `can-stop ledger:2 matcher0 --wipe`, and restart ledger2.

**Runs.** 2 of 2. **Control:** if the segment is lost before the release, ledger2 uploads it. Script: `bug-3637-released-node-never-uploads`.
The runs did not delete the shard's `progress`. By reading that cannot help, because the node has no archiver.

## Cause

`releaseShards` in `internal/ledger/release.go` drops the group, and its archiver with it. The file `handed-over` keeps the next start from opening it.

## Suggested fix

Give the operator a way to upload from a handed-over directory, and name it in the message for such a node. A comment in `releaseShard` says that without `handed-over` the next start opens the group and releases it again, which would now upload the segment. That was not run.
