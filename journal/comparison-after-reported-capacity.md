# One machine, before and after the reported capacity

60fd7702 (before) and da58e0f3 (after) alternated on a fresh 32-vCPU AMD EPYC VM (CPU family 25, without IFMA), with escrow and random seeds. Between them are the reported capacity, the clearing's fewer phases,
the logs' changes, and every feature of rules 5, so no figure belongs to one change. Each row has both commands, which are shorter than the targets' 60 s. No run had a violation.

```sh
kiwara bench --workload workloads/peak.json --preset low-latency --time-scale 0.5 --json --seed $RANDOM
kiwara bench --workload workloads/peak.json --rate-scale 4 --time-scale 0.33 --json --seed $RANDOM
```

| Run; the vCPUs' wait for the host, s | 50 ms, 250,000/s: p99, ms | The nodes' cores | 200 ms, 1,000,000/s: settled/s | Failed | p99, ms | p99 of the first 3 s, at 200,000/s |
|---|---|---|---|---|---|---|
| Before; 50 | 103 | 13.6 | 801,000 | 17% | 1,485 | 816 |
| After; 3 | 98 | 13.2 | 954,000 | 3.1% | 1,606 | 261 |
| Before; 4 | 93 | 12.4 | 898,000 | 8.4% | 1,544 | 905 |
| After; 30 | 99 | 13.2 | 895,000 | 8.0% | 1,886 | 261 |
| Before; 8 | 95 | 12.7 | 721,000 | 22% | 1,544 | 776 |
| After; 5 | 96 | 12.9 | 904,000 | 7.0% | 1,913 | 267 |

- **The start of a load is fixed** (bug 1820): 261 to 267 ms against 776 to 905.
- **At 250,000/s nothing is gained.** The ranges overlap, and the later medians are 3 ms and 4% of the cores higher. So these runs do not show that the features cost `peak` at most 2%. The targets of 90 ms and 12 cores are missed.
- At 1,000,000/s the median settled rate rose from 801,000 to 904,000/s, with overlapping ranges, and the p99 of that overload is 8 to 24% worse. The target of all of it at 400 ms is missed.
- A matcher wrote 97 bytes per operation at 250,000/s, against 98 before and a target of 70.
