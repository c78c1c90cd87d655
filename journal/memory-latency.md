# Huge pages and prefetching

Clearing was several times slower than its instruction count suggested. A C program that reads random bytes of 512 MB on the 32-core
AMD EPYC (Zen 5) VM showed why. The VM has transparent huge pages in `madvise` mode, so the Go heap had none.

| Access | 4 KiB pages | Huge pages |
|---|---|---|
| Each load depends on the previous one | 525 ns | 268 ns |
| Independent loads | 38 ns | 18 ns |
| Dependent loads, 64 prefetched together | 33 ns | 10 ns |
| First touch of all 512 MB | 434 ms | 42 ms |

## Huge pages

| Option | Decision |
|---|---|
| Require `transparent_hugepage=always` | Needs root on every machine. |
| Allocate the state outside the Go heap | Needs an allocator, and helps only that state. |
| Mark the heap's mappings periodically | Needs a goroutine that parses `/proc/self/maps`. |
| Grow the heap untouched at start, mark it, free it | Chosen. It runs once, in under 0.1 s. |

`ApplyBatch` went from 22.2, 22.6, 23.5 to 21.2, 19.4, 20.9 ms, much less than the table suggests.

The effect on a whole cluster is not established. Three alternating `peak` runs with and without huge pages ran while other jobs
overloaded the machine (load average 90), and failed 44 to 68% of their operations either way. They show only that the memory cost is
small: a ledger node peaked at 91 to 98 MiB instead of 84 to 90, and a matcher at 914 to 953 MiB instead of 868 to 917.

## Prefetching

Go has no public prefetch intrinsic, so `memory.Prefetch` calls one assembly instruction. In `ApplyBatch` it gained more than huge
pages: 21.2, 19.4, 20.9 to 14.6, 17.7, 15.6 ms. See [clearing-data-structures.md](clearing-data-structures.md).
