# Bug 129: an audit could not read a read-only backup

**Found by** an independent test of the ledger's storage.

**Cause.** The storage layer opened every file for writing too, and created missing subdirectories.

**Fix.** `kiwara audit` opens its directories through a read-only file system, which also enforces that it changes nothing. `recover plan` locks and repairs its sources, so it still needs writable copies.

**Test.** `TestReadOnlyDirectoryOpensNothingForWriting`. The tests may run as root, whom permissions do not stop, so only the reproduction on real processes uses a read-only copy.
