# Bug 1002: a replica that missed a key replacement never caught up

**Found by** an independent test of the core.

**Symptom.** A replica was down while a sibling's key changed, and a supervisor kept restarting the previous process. The third replica died, the first returned, and nothing settled.

**Cause and fix.** Those of [bug 1001](bug-1001-staggered-ledger-keys-halt.md): the returning node was not ready, so the previous process kept its link.

**Not changed.** The previous process exits with status 1, so a supervisor restarts it until it is disabled. That also brings back its history if a successor still needs it.

**Test.** `TestStalledLedgerNodeRefusesAReplacedKeyWhoseBatchesItHas`. The reproduction on real processes passes, also with two replaced keys.
