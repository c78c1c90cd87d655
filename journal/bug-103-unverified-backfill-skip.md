# Bug 103: an empty node skipped its backfill on the word of `progress`

**Found by** independent tests of machine replacement and of shard moves.

**Symptom.** Both stores had lost a segment, or were one store. New nodes reported it pruned and themselves complete, the old copies were wiped, and `statement` failed for good.

**Cause.** The pruner's branch for a gap deleted nothing locally, so it checked nothing. But the siblings delete their copies on that node's word.

**Fix.** The branch is gone: a skipped segment passes the same check as a deleted one (bug 113). If no store has it, the node backfills it and uploads it.
`recover install` had the same skip. It now leaves a `*.skipped` file, and the node is not complete until it has verified that range in the background, which keeps the installation short.

**Cost.** A new pruning node reads its shards' whole archive from every store before it is complete. If a segment exists nowhere, it never gets there, and its status names the object.
What a node of 0.4.0 has already skipped is not checked again; an audit of each store does that.

**Tests.** `TestWipedNodeSkipsOnlyVerifiedSegments`, `TestWipedNodeSkipsNothingWithOneStoreUnderTwoNames` and `TestBatchesThatAnInstallationSkippedAreVerifiedLater` in `internal/ledger/archive`. Both reproductions on real processes pass.
