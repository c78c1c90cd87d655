# Bug 3635: a replaced ledger process never exits, and cannot upload the segments that the stores have lost

- **Found by** an independent tester, on real processes with the fix of 3540. **Priority** 2: a procedure does not end, and the documented repair does not work. No data is deleted. The first symptom is a regression: 0.6.0 exits.
- **Promise.** docs/ledger.md, "Release": a former voter "reads back from the stores those of its batches that a voter has pruned, and uploads the lost ones. A process whose key is replaced exits".
- **Symptom.** After a key replacement, the previous process keeps running, and its `archive.error` says `cannot release shard 2, whose voters have pruned batch 1: ... no intact copy is available to upload: no current ledger node has sealed it`.
  1. That needs no fault: both stores work and have every segment. Meanwhile `can-stop --wipe --generation 0` approves, and `amendment status` says that nothing is missing.
  2. If the stores have lost a segment, as in bug 3540, the process uploads nothing. `can-stop` refuses with `Keep it running with its data, and repair the stores, so that it uploads them`, which never happens. Both stores stay without the segments, which every voter has pruned. A statement still listed a transfer of batch 6 in these runs; which copy or cache served it was not determined.

## Steps

1. Form a network with 32 shards, three ledger nodes, `snapshot_interval_batches` 30 and two directory stores. Give ledger0 and ledger1 `retained_batches` 60, and ledger2 none.
2. Replace the key of ledger2 with `rotate`, 200 batches ahead, and start its successor.
3. Wait for the promotion. The previous process does not exit.

For the second symptom, stop the previous process before the promotion, delete the segments of batch 1 from both stores after it, and start the process again.

**Runs.** First symptom: 2 of 2, observed for 15 s and 45 s. Second: 2 of 2. **Controls:** if no node prunes, or on 0.6.0, the process exits within 0.2 s. It also does if all three have the same retention and none is stopped.
By reading, a longer retention suffices, and so does a node that was down while its siblings pruned.

Script: `bug-3635-replaced-ledger-never-exits`, and its option `--lost-segments`.

## Cause

`handover.replicateSegment` in `internal/ledger/archive/handover.go` uses the uploader's object, whose `Verify` (`newCheckedObject`) demands a seal of a current key. `isValidSeal` refuses the replaced key.

- An intact segment that the replaced key has sealed counts as unusable. No voter seals it again, because they have pruned it.
- `Build` then seals a new copy with the process's own key, which is the replaced one. `Verify` refuses that too, so nothing is uploaded.

The fix's test moves shards, which keeps the key.

## Fix

The handover accepts and uploads an intact copy without a valid seal, as `can-stop` does. Its certificates prove it, and a current node can seal it again.

**Test.** `TestReplacedProcessUploadsWhatTheVotersHavePrunedAndExits` fails without the fix.
