# Nodes size themselves

The best figures of 0.2.0 needed a heap size, a thread count and a timer slack that `kiwara bench` set from the workload. An operator got none of them.

| Setting | Options | Decision |
|---|---|---|
| Threads | One per CPU; a setting; a share of the host | A share. The genesis already says which nodes publish the same host |
| Heap | Follow the allocation rate; a fixed size; a size per trader of the genesis | Per trader, within a third of the host's memory. A heap that follows the rate takes its page faults just when the load rises, and a fixed size makes a demo hold gigabytes |
| Timer slack | Only a thread can set its own, so the node executed itself again (fa37639) | Removed: no gain below |

## Each mechanism switched off

`peak` with escrow on the quiet Zen 3, at 6be0bab. Each row is one run with phases of 4 to 5 s, so the p99 includes the step in load. Two rows switch off two
mechanisms that act in different processes. The first and last rows are the same program at 250,000/s, and show the noise.

| Switched off | 250,000/s: p99 ms | Cores: matchers, ledger, generators | 700,000/s: p99 ms | Cores |
|---|---|---|---|---|
| Nothing (first run on the VM) | 290 | 8.97, 1.52, 4.13 | 748 | 15.9, 2.81, 5.29 |
| The thread limits | 289 | 8.77, 1.46, 4.32 | 752 | 15.0, 2.67, 5.45 |
| Huge pages | 431 | 8.59, 1.39, 4.33 | 660 | 15.1, 2.51, 5.63 |
| Spare threads; signing in assembly | 305 | 8.62, 1.41, 4.82 | 695 | 15.2, 2.75, 6.33 |
| Timer slack; the SDK's shared timers and callbacks | 282 | 8.41, 1.46, 4.54 | 756 | 15.5, 2.85, 5.66 |
| Nothing | 283 | 8.23, 1.33, 4.07 | | |

On the shared Zen 5 with `GODEBUG=cpu.avx512f=off`, the matchers used 6.2 to 6.8 cores at 250,000/s. They used 7.65 without the SHA-256 assembly,
7.41 without huge pages and 7.20 without the reserved heap (one run each).

- **The SHA-256 assembly and the reserved heap stay.**
- **Signing in assembly stays.** It saves 0.7 to 1 core in the generators. An ordinary trader gains 3 us per order, but a market maker that signs 100,000 orders a second gains a core.
- **The shared timers stay,** for 0.4 cores. They help only a process with many clients.
- **Huge pages, the thread limits and the spare threads** were not proved to pay by these runs. [latency.md](latency.md#threads-and-pages) has later ones, so they were left.

Later, ledger nodes on a host without other roles got a larger heap, and the matchers of one host fewer workers. [matcher-cost.md](matcher-cost.md#second-pass) has the measurements.
