# Bug 3636: a former voter without stores waits for ever, and its status gives a wrong reason

- **Found by** an independent tester, on real processes with the fix of 3540. **Priority** 3: docs/archive.md asks for the same stores on every ledger node, but nothing enforces that. 0.6.0 does not have it.
- **Promise.** docs/ledger.md, "Release": "A process whose key is replaced exits". The entry of 3540: "A failure shows in `archive.error`."
- **Symptom.** The previous process has no `archive` settings, and its siblings prune. It does not exit. Its status has no `archive`, and its reason is `the process exits once every voter of its shards runs and holds its batches`, which already holds.

## Steps

Those of bug 3635, with no `archive` in the configuration of ledger2. Script: `bug-3635-replaced-ledger-never-exits --no-stores`.

**Runs.** 1 of 1, observed for 15 s. **Control:** 0.6.0 exits within 0.2 s, and so does this build with stores if no node prunes.

## Cause

Without stores, `Archiver.ConfirmCopies` confirms nothing and starts no task, and `Archiver.Status` returns nil. By reading, a node whose shards have moved never releases them either.

## Suggested fix

The wait is safe. Name its cause in the status and the log: the voters have pruned batches of this node, and it needs `stores` to read them back.
