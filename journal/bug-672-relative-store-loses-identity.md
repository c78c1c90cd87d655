# Bug 672: a store with a relative path lost its identity

**Found by** an independent attempt to break the fix of bug 104. Ledger nodes restarted with an absolute instead of a relative `--config` while their volumes were unmounted, and pruned into the mount points.

**Cause.** The record of a store's marker was named after the resolved path, which depends on the spelling of `--config`. A corrupt record also counted as missing.

**Fix.** The record is named after the path as written in `archive.stores`. A node with a corrupt record adopts only a directory that holds the network's archive.

**Rejected.** The absolute path, which changes when a node's directory moves.

**Limit.** A path that is edited in the configuration names a new store, as in bug 104.

**Test.** `TestRelativeStoreKeepsItsRecordUnderAnotherResolvedPath`, `TestNodeWithACorruptRecordRefusesAMountPoint`.
