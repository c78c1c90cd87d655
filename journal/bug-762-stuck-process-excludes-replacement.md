# Bug 762: a stuck ledger process kept the links that its replacement needed

**Found by** an independent attempt to break the fix of [bug 722](bug-722-ledger-key-rotation-halts.md).

**Symptom.** A ledger node's disk was full, and its key was replaced. Another replica died 5 batches before the effective batch. Nothing settled until the stuck process was stopped.

**Cause.** Matchers, since that fix, and gateways, as in 0.4.0, prefer the previous key until the effective batch has settled, which needed the new one.

**Fix.** If a connected ledger node is at least `max_unsettled_batches` behind another, they select its key as of the other's batch. A process that announces no batch does not count, since it may be the new one while the previous one is cut off.

**Test.** `TestStuckLedgerProcessGivesWayToItsReplacement` fails without the fix. The reproduction passes 2 of 2, and those of bugs 722 and 725 still pass.

The first version required a larger distance. A second independent test showed that a stuck process which the majority needs is exactly that far behind, and never more. That reproduction now passes 2 of 2 too.
