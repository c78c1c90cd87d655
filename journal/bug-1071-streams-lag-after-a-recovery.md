# Bug 1071: streams lag after a recovery on saturated CPUs

**Found by** the independent promise check, whose scenario `recover-matchers` ran 16 nodes and 130 clients on three cores of an overloaded machine.

**Symptom.** At 3,000 operations per second, most streams got no batch for 15 to 45 s after a recovery, while the nodes settled. In two of six runs some were still behind 45 s after the load had stopped.
Release 0.4.0 showed such gaps in both of its runs. At 1,000 per second both reveal modes passed.

**Cause.** At first not established. Each stream replays about 400 skipped batches from the ledger nodes, and the gateway repeats a query that times out.

## Attempt that failed

Each read of a placeholder builds it again, which takes 40 us with 32 shards, and is charged 10 us. With the empty slices built once, both runs still had the gaps, and the streams caught up about 20 to 30 s after the load.
That is within the range of the other runs, so the change was not kept.

## Cause and fix

An independent test found the cause on an idle network, as [bug 1204](bug-1204-installed-batches-are-unindexed.md).
