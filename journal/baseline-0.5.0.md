# The baseline of release 0.5.0

Every comparison with 0.5.0 uses commit **461019ea**. It is the release, db430be6, plus three commits that extend `kiwara bench`, because the release's own has neither the preset
`low-latency` nor price bands. Its nodes and SDKs behave as the release's do. Build it with `git worktree add ../baseline 461019ea`.

Its workloads have a price band unless they set `band_ppm` to 0, so its figures are not those of earlier entries. [bug-1218-bands-cause-false-violations.md](bug-1218-bands-cause-false-violations.md) says how the load changed.

## Correctness at a small scale

`surges`, `deep_books`, `nearby_site_faults` and `million_traders` each ran once with their default preset and once with `low-latency`, with escrow, at 1% of the rate and 20 to 40% of the duration.
They had 4,000 traders (10,000 for `million_traders`) and 200,000 accounts, on four shared CPUs. No run had a violation or a rejected operation, and every fault was observed.
Only `surges` with `low-latency` failed operations: 7% were refused as overload. The machine was overloaded by other work, so the latencies mean nothing.

## Figures on one machine

Each is a run on a fresh 32-vCPU AMD EPYC VM, with escrow and a random seed. The two presets alternated. *Wait* is the time that the VM's vCPUs waited for their host, summed over the run of 100 to 150 s. Runs with a high wait show the host as much as the release.

### `surges`

The nodes had CPUs 0 to 19, and the generators 20 to 31. Each cell has the thousands of operations settled per second, the share that failed, and the p99 in ms. No run had a violation.

| Preset; wait, s | 400,000/s at first | 2,000,000/s for 15 s | 4,000,000/s for 10 s | The last 8 s at 400,000/s | Longest gap, s |
|---|---|---|---|---|---|
| Default; 10 | 259, 0%, 1,116 | 527, 74%, 3,084 | 424, 89%, 7,495 | 371, 7%, 698 | 4.0 |
| Default; 567 | 352, 0%, 652 | 317, 82%, 4,997 | 137, 94%, 3,936 | 91, 77%, 1,151 | 1.0 |
| Default; 343 | 339, 0%, 809 | 427, 78%, 2,895 | 281, 90%, 5,611 | 319, 20%, 989 | 2.1 |
| `low-latency`; 1,595 | 7, 98%, 2,502 | 0, 100% | 0, 100% | 0, 100% | 100 |
| `low-latency`; 579 | 18, 75%, 47,775 | 52, 97%, 45,613 | 0, 100% | 0, 100% | 26 |
| `low-latency`; 227 | 272, 24%, 688 | 8, 100%, 6,357 | 0, 100% | 0, 100% | 77 |

With `low-latency`, settlement stopped in every run, as in [bug 1160](bug-1160-starved-matchers-livelock.md), and `bench` exited with an error because its last 2 to 12 batches reached no client.
With the default preset, 56 to 79% of the cancels failed under 2,000,000/s or more, in five of those six phases.
