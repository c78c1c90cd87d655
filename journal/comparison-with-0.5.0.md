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
