# Bug 128: after a restart of one ledger node, proofs of balances were up to 70 s old

**Found by** an independent test of the ledger's storage.

**Cause.** A node writes a snapshot up to 10 s after its batch. If it restarted in between, the replay passed that batch without capturing it, so the node also skipped its check against the certified roots.

**Fix.** A replay captures the newest stored snapshot batch as it passes it. The write follows after the node's usual delay. A first attempt covered only the later steps of a replay, and missed the one at the start.

**Test.** `TestRestartBeforeTheWriteOfASnapshotDoesNotSkipIt`.
