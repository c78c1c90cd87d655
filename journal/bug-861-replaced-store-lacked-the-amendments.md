# Bug 861: a replaced store lacked the amendments until a restart

**Found by** an independent test of the recovery tools, by reading.

**Symptom.** Ledger nodes refilled the results of a store that was replaced at the same location, but not `amendments/`. A recovery from that store alone could then need replaced keys.

**Cause.** Each process checked every amendment in a store once.

**Fix.** It checks them again when a shard's `progress` in that store has gone back.

**Cost.** One read per amendment for each shard that is repaired or refilled.

**Test.** `TestReplacedStoreGetsTheAmendmentsWithoutARestart` in `internal/ledger/archive`.
