# Process tests that assumed a quiet machine

| Test | Assumption | Fix |
|---|---|---|
| `TestDerivedReads`, which failed on starved CPUs, and its twin in `proof.test.ts` | Each batch has a later time than the one before. Batch time only never decreases, so `FindBatch` rightly returned another batch | Both read the times of the neighbouring batches, and expect exactly the first one at or after the instant |
| The tests of the FIX feed, the index, the broker example, the archive, signals, a restored network and joined reads. Found by reading | A client reveals within the default 150 ms, also for 1,000 orders. None of them tests the window | `clustertest.NewGenesis` has the 2 s that the other process tests use. A batch still closes once all have revealed |
| The console's banner of a call. Found by reading | The page shows a call of 4 s before it ends | The call lasts an hour, and is shortened to 4 s once the page shows it |

A replay from batch 0 with `EveryBatch` was tried for the batch times first. It skips batches until it has caught up, as documented.
