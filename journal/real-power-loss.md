# Real power loss after the reordering of syncs

## The question

A matcher now syncs its votes beside its chunks, and starts the next batch before its keys are durable. The simulator's disks model the loss of unsynced writes, and killing a process on one machine keeps the page cache.
So only separate machines, whose disks really drop what was not synced, can show whether the production file system code syncs everything that the model assumes.
Does a power loss of some or all nodes under load lose a settled batch or an acknowledged order, cause a conflicting vote, or keep a node from starting?

The smallest cluster with one disk per matcher and per replica has seven matchers, three ledger machines, two gateways and one machine for the load.

## Result

Commit d133adb3 ran `workloads/peak.json` with escrow and `low-latency` through `scripts/hosts/`, on VMs of 2 vCPUs. A power loss killed a machine's processes and dropped its unsynced writes, and the nodes were started 1 s later.
The generator, the checker and their machine stayed up.

| Run | Rate, duration | Power losses | Checked | Violations; acknowledged and lost | Longest gap | Failed |
|---|---|---|---|---|---|---|
| Seed 4101 | 15,000/s, 245 s | 6 of every node, 3 of every matcher, 2 of every ledger node, 2 of one matcher | 4,694 batches, 3.2 million operations | 0; 0 | 5.3 s | 2.9% |
| Seed 4102, disks capped at 600 operations/s, so that a sync's p99 was 48 to 72 ms | 10,000/s, 154 s | 8 of every node | 2,908 batches, 1.2 million operations | 0; 0 | 5.2 s | 10.4% |

Every node started each time. No log has an error, a conflicting vote, a damaged log or an abstention. The failures were expiries before an acknowledgment, and refusals.

These disks never tear a 4 KiB block, and any sync also saves every pending creation and rename. Only the simulator covers those two cases. Trader reveals were not run.

## After the change of the logs' segments

Vote segments now grow in advance, logs are pruned beside the syncs, and the ledger's log bypasses the page cache. Commit 74fe5829 therefore ran again, on the 30 machines of [the main job](where-the-time-goes-3.md), at 1,000,000/s for 150 s with seed 4306.

| Power loss of | Slowest order | Seconds with failures |
|---|---|---|
| Every ledger node | 4.5 s | 6 |
| Every matcher | 4.9 s | 6 |
| Every node | 9.9 s | 12 |
| One matcher | 0.9 s | 0 |

The longest gap was 6.3 s. The checker found no violation in 3,509 batches with 142 million operations, and every node started each time.
Four ledger nodes each logged once that they had bypassed a matcher for exceeding its limit. This is one run with four power losses, against 21 before.
