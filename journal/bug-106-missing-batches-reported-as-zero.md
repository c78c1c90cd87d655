# Bug 106: a damaged replica reported no missing batch

**Found by** independent tests of storage faults and of `can-stop`.

**Symptom.** A replica lacked 751 of 1,500 batches when the wipe of its sibling was approved. The gauge was 0 in 12 of 13 samples of another run.

**Cause.** The count covered only gaps and the repairs in flight. Records that nobody had read since the start counted as intact.

**Fix.** `group.findHeldBatch` is the one definition: the highest batch through which every batch is verified in the archive and pruned, or was written or read back by this process and has failed no read since.
The status reports it as `held_batch`. The gauge, the handover and `can-stop --wipe` derive from it.

**Cost.** After every start the gauge is at least 1, and wipes and handovers wait, until the node has reread its log. So that first pass reads up to 256 batches or 4 MiB per interval, and never fewer than the previous 16.

**Tests.** `TestDamagedLogIsRepairedAndNeverReportedComplete` in `internal/ledger`. Both reproductions on real processes pass.
