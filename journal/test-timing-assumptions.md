# Process tests that assumed a quiet machine

| Test | Assumption | Fix |
|---|---|---|
| `TestDerivedReads`, which failed on starved CPUs, and its twin in `proof.test.ts` | Each batch has a later time than the one before. Batch time only never decreases, so `FindBatch` rightly returned another batch | Both read the times of the neighbouring batches, and expect exactly the first one at or after the instant |
| `TestProofs/forged_settlements`, which failed with eight packages on four CPUs | `OnConnection` has reported the forging gateway when `Execute` returns. Callbacks run on a goroutine of their own | It first calls `Close`, which waits for them. In 2,240 cases on starved CPUs the report was missing 7 times before that call, and never after it |
| The tests of the FIX feed, the index, the broker example, the archive, signals, a restored network and joined reads. Found by reading | A client reveals within the default 150 ms, also for 1,000 orders. None of them tests the window | `clustertest.NewGenesis` has the 2 s that the other process tests use. A batch still closes once all have revealed |
| The console's banner of a call. Found by reading | The page shows a call of 4 s before it ends | The call lasts an hour, and is shortened to 4 s once the page shows it |

A replay from batch 0 with `EveryBatch` was tried for the batch times first. It skips batches until it has caught up, as documented.

## CPUs of the CI stages

`faults/gateway-down` once charged an honest trader on starved CPUs. Two runs on two CPUs did not repeat that, so its cause is inferred:

| Run | Load began at batch | Failed operations in the phase of the kill | Honest traders' fees |
|---|---|---|---|
| 1, beside a compiler | 144 | 22.9% | 0 |
| 2 | 51 | 0.16% | 0 |

The snapshot of batch 150 fell into that phase in the first run. Seven matchers then hashed 2,000,000 accounts for 1.3 s each, on the CPUs of the load generator.
A generator that waits for a CPU while its gateway runs is the [stated limit](bug-409-fees-after-an-outage.md#why-no-fix-is-possible) 409: it looks like withholding.
The stage's processes also had 20 GiB of resident memory, against the 12 GiB that its three CPUs stood for. The four stages of that population now have six CPUs. No workload or limit changed.

`go/test` ran 12 clusters on 12 CPUs, though an idle one with batches of 50 ms uses 1.8. It now runs 8 on 16, and the TypeScript tests have four CPUs instead of three.
`GOMAXPROCS` would also have bounded the clusters, but the nodes inherit it and then do not size themselves. The effect of these CPUs on the rate of failures is not measured.

On two CPUs, `go test ./...` took 19 minutes, and no test failed for its timing. The longest packages took 396 and 322 s. The tests of the SDK and the console passed there too.
