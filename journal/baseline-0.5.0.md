# The baseline of release 0.5.0

Every comparison with 0.5.0 uses commit **461019ea**. It is the release, db430be6, plus three commits that extend `kiwara bench`, because the release's own has neither the preset
`low-latency` nor price bands. Its nodes and SDKs behave as the release's do. Build it with `git worktree add ../baseline 461019ea`.

Its workloads have a price band unless they set `band_ppm` to 0, so its figures are not those of earlier entries. [bug-1218-bands-cause-false-violations.md](bug-1218-bands-cause-false-violations.md) says how the load changed.

## Correctness at a small scale

`surges`, `deep_books`, `nearby_site_faults` and `million_traders` each ran once with their default preset and once with `low-latency`, with escrow, at 1% of the rate and 20 to 40% of the duration.
They had 4,000 traders (10,000 for `million_traders`) and 200,000 accounts, on four shared CPUs. No run had a violation or a rejected operation, and every fault was observed.
Only `surges` with `low-latency` failed operations: 7% were refused as overload. The machine was overloaded by other work, so the latencies mean nothing.
