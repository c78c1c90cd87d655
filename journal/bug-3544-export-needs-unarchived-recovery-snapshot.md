# Bug 3544: exports fail after a recovery that preceded the archive

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 2.
- **Promise.** J15 (the holders at any batch) and J7. docs/audit.md fails an export only for an unreadable batch, or one that does not follow its predecessor.
- **Symptom.** A network recovers without an archive, and switches one on later. The ledger uploads every result. For each batch from the resume batch to the first archived snapshot, `--export holders --to BATCH` and `--export transfers --from BATCH` fail with `no store has snapshots/000000000690`.
  An export from batch 1 prints the same batches, but the holder register has no such alternative. That period can be most of the network's history.

## Steps

1. Start a network with `snapshot_interval_batches` 30 and no archive. Stop it, delete the matchers' data, and recover with `--lost matchers`.
2. Make a transfer, and let 100 batches settle.
3. Run `archive init`, add the store to every matcher and ledger node, and restart them. Wait until `archived_batch` has passed the transfer.
4. Run `kiwara audit --genesis genesis.json --archive STORE --export holders --asset USD --to BATCH` with the transfer's batch.

**Runs.** 2 of 2. **Control:** without the recovery, both exports succeed.

## Cause

`splitRange` in `internal/operator/audit/range.go` adds each recovery's snapshot to the listed ones, whether or not a store has it, because a replay of inputs cannot cross a recovery.
`openResults` in `results.go` uses that choice too, although `visitBatches` does cross one, and it tries no earlier snapshot. The matchers deleted that snapshot before they had a store.

By reading, any damaged snapshot likewise fails the exports of its stride, although `openSpan` of the audit falls back. So does a new store that has only what the ledger nodes upload, and a `--follow` whose cursor is in that period exits at its next start.

## Suggested fix

Let `openResults` try each earlier archived snapshot and then the genesis, with a warning.

**Script:** `bug-3544-export-needs-unarchived-recovery-snapshot` (about 20 s).
