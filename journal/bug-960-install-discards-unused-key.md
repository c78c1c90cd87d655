# Bug 960: `install` ignored the initial files of a pending ledger key

**Found by** an independent test of the recovery tools. A ledger key's replacement or a move was pending, its process had never started, and the matchers and one replica were lost.
After `install` and a start, the matchers waited for the dead replica.

**Cause.** `install` opened the data directory with the genesis's key, and the daemon with a ledger node's own. `install` thus created the node's files without `witness/unused-key`,
and the start recorded the empty log as unconfirmed.

**Fix.** Both use `daemon.SelectInitialKey`. It has no cost.

**Test.** `TestInstallKeepsTheInitialFilesOfAPendingLedgerKey`. The reproduction on real processes passes, with a key and with a move.
