# Comparison with release 0.5.0

Certified ledger voters and rules 5 replace mechanisms on the settlement path, and must not make the exchange slower. The runs below check that against the [baseline](baseline-0.5.0.md), commit 461019ea.

The two commits alternated on a fresh 32-vCPU AMD EPYC VM, baseline first, with escrow, the default preset and a random seed. *Wait* is the time that the VM's vCPUs waited for their host, summed over the run.

## `peak`

Commit 73e77eaf has certified voters and rules 5. The figures are of the 60 s at 250,000/s. Every run settled that rate, and none had a failed operation or a violation. The VM was Zen 3 or 4 (CPU family 25).

```sh
kiwara bench --workload workloads/peak.json --json --seed $RANDOM
```

| Commit; wait, s; seed | p50, ms | p99, ms | Slowest, ms | Longest gap, ms | Cores: matchers | Gateways | Ledger | All nodes |
|---|---|---|---|---|---|---|---|---|
| Baseline; 75; 12606 | 173 | 281 | 373 | 225 | 6.86 | 1.91 | 1.66 | 10.43 |
| Baseline; 11; 23060 | 165 | 266 | 306 | 218 | 6.44 | 1.83 | 1.46 | 9.73 |
| Baseline; 2; 31945 | 166 | 267 | 317 | 220 | 6.39 | 1.82 | 1.46 | 9.67 |
| 73e77eaf; 5; 5513 | 166 | 266 | 304 | 221 | 6.41 | 1.82 | 1.47 | 9.70 |
| 73e77eaf; 2; 7485 | 165 | 266 | 303 | 222 | 6.34 | 1.80 | 1.45 | 9.59 |
| 73e77eaf; 2; 22777 | 165 | 265 | 341 | 266 | 6.27 | 1.78 | 1.44 | 9.49 |

73e77eaf is no slower: the median p99 is 266 ms against 267, and the nodes use 9.6 cores against 9.7. That is no gain either, since the baseline's runs waited longer for the host.
One run of 73e77eaf had a gap of 266 ms, above the baseline's 218 to 225. Its cause was not traced.

## One trader's rate through REST and FIX

These runs measure only 6 s of each row, where the default is 60 s, so their p99 varies more. No call failed, and each row reached its rate. The wait was below 1 s in every run. `ratebench` takes no seed.

```sh
go test ./internal/lab/ratebench -run '^$' -bench 'TraderRate/^(rest|fix)$' -benchtime 1x -cpu 4 -duration 6s
```

| Commit; wait, s | REST at 10,000/s: p50, ms | p99, ms | Bridge's cores | FIX at 25,000/s: p50, ms | p99, ms | Bridge's cores |
|---|---|---|---|---|---|---|
| Baseline; 0.5 | 138 | 238 | 1.30 | 200 | 401 | 1.75 |
| Baseline; 0.1 | 136 | 230 | 1.31 | 173 | 324 | 1.64 |
| Baseline; 0.1 | 136 | 230 | 1.32 | 171 | 291 | 1.66 |
| 548eef1f; 0.1 | 136 | 224 | 1.27 | 211 | 407 | 1.74 |
| 548eef1f; 0.2 | 137 | 228 | 1.27 | 205 | 408 | 1.74 |
| 548eef1f; 0.1 | 133 | 220 | 1.23 | 173 | 293 | 1.64 |

REST is no slower. **FIX is not shown to be as fast:** its median p99 is 407 ms against 324, just above the baseline's range of 291 to 401, and its median p50 is 205 ms against 173.
Both commits have runs near 290 and near 400 ms, and both became faster in later runs, so these short runs cannot tell a regression from noise.

FIX alone at 25,000/s for 60 s, on another VM, with no failed call:

| Commit | Wait, s | p50, ms | p99, ms | Bridge's cores |
|---|---|---|---|---|
| Baseline | 7.6, 5.5, 0.3 | 1,054, 232, 189 | 3,391, 508, 400 | 1.99, 1.90, 1.80 |
| ea0b637e | 0.9, 0.7, 0.5 | 233, 791, 223 | 685, 2,799, 460 | 1.96, 2.00, 1.94 |

Each commit fell behind in one run, and neither met the p99 of 350 ms. The new median is within the baseline's range, but it is higher again although its runs waited less for the host.
So the new bridge is probably slightly slower, and near its limit at this rate. It has not been profiled.

The five-minute benchmark of keyed orders (`-bench 'TraderRate/rest-keyed' -duration 5m -timeout 20m`) has not run on an idle machine.
