# Bug 1140: previous processes made a replica record settled batches as lost

- **Found by** an independent test of key replacements. The fix of [bug 961](bug-961-lost-batch-blocks-ledger-key.md) caused it.
- **Symptom.** A replica was down while both siblings' keys changed, and a supervisor restarted their previous processes. It recorded 1,796 batches as lost that both successors held. After an approved wipe and one lost disk, a confirmed transfer was gone.
- **Cause.** The previous processes took its links, installed its snapshot, and reported the same gap.
- **Fix and test.** Those of [bug 1101](bug-1101-restored-last-copy-wiped.md).

## With inventories

[Inventories](ledger-inventories.md) fixed bug 961 without a record of lost batches. `TestRestoredLastCopyIsNotReleasedUntilTheVotersHaveIt` starts a retired key's backup that has a batch which every voter lacks.
The process stays until the voters have copied it.
