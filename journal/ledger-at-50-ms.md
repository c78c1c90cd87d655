# From the certificate to the publication with 50 ms batches

## Problem

On one machine, 32 ledger processes used 2 cores with hardly any load. On separate machines, [slow ledger machines showed in the typical batch](where-the-time-goes.md#what-follows), although each shard needs only two of three replicas.

## Roofline

After the first certificate, a batch needs three hops (to the replicas, to the gateway, to the client), one check of five signatures and one sync. Each process pays a sync, that check and about eight messages per batch, whatever it hosts.
The rest grows with the operations, and three replicas do it by design.

## The tail

`BenchmarkLedgerLatency` measures that time in the simulator, with hops of 1.1 to 2.1 ms. A *starved* node takes up to 20 ms for each piece of work and 10 ms to send. Cells are p50 and p99 in ms, over two or three seeds.

| Starved nodes | Before | Two sources for a gateway | Slices pushed, two sources | Also leaving a slow matcher |
|---|---|---|---|---|
| None | 5.6, 7.2 | 5.8, 7.4 | 5.8, 7.4 | 5.8, 7.4 |
| One ledger node | 7.2, 12.5 | 5.8, 7.4 | 5.8, 7.3 | 5.8, 7.3 |
| Two matchers | 5.9, 7.9 | 5.9, 7.7 | 8.3, 10.3 | 5.9, 7.5 |
| One of each | 8.9, 12.4 | 5.9, 7.4 | 8.6, 10.3 | 5.8, 7.3 |

The simulator's slices are small enough to travel with the certificate. The last two columns set `maxAttachedBytes` to 64, so that they are pushed, as under load.

**One slow replica sufficed, whatever the placement.** The two slowest machines of run D had no shard in common. A gateway took each shard's excerpts from one replica. If that one was slow, the other two settled the batch, and the gateway then had to fetch it.

| Option | Decision |
|---|---|
| Subscribe to two of three replicas | Chosen. Every majority includes a source, and a source pushes before it announces. It needs no timer and no history, and also covers a single stall |
| Move the subscription after a miss | Not built. It saves the second copy, about 35 bytes per operation where a gateway sends 600, but every new stall costs a fetch |
| Fetch at the first announcement | Not built. It would fetch in two of three batches |

With a replica at each site, one copy of each excerpt now crosses sites. In return, a silent local replica delays no batch, where it took a further round trip.

A ledger node had the same dependency on the one matcher that pushes its slices. A second subscription would not suffice, because two matchers may be slow, and it would load the matchers, which are the bottleneck.
So a node leaves a matcher for ten minutes after eight fetched batches in a row. Single misses still cost a fetch, and delay the batch only if a sibling is late too.

The matchers' watermark is not on this path: it only bounds the backlog, at 40 batches.

## Placement

With replica `r` of shard `s` on node `s + r`, each node shares a shard with four others. Disjoint groups of three halve that, so two slow or failed nodes are half as likely to delay or stop a shard: 6 of 15 pairs instead of 12 with six nodes, and 36 of 496 instead of 64 with 32.
That is by counting. The cost is that the failure of such a pair affects all shards of a group, but one stopped shard stops settlement anyway. A later `rebalance` does not keep the groups.

## Fewer, larger processes

`bench` and `demo` started one ledger process per CPU, and now start three per 16 CPUs. Each shard still has three processes. A process's share of its host's threads and memory follows its shards.

`kiwara bench --workload workloads/peak.json --preset low-latency --time-scale 0.17`, without the build's profile, on an idle 32-core machine, alternately. No run had a violation. The host delayed the first run of the first two rows heavily, and their third slightly.

| 250,000/s | Ledger cores | Gateway cores | p99, ms |
|---|---|---|---|
| d133adb3, 32 processes | 3.24, 2.71, 2.83 | 3.09, 3.56, 3.66 | 244, 93, 103 |
| d133adb3, `--ledgers 6` | 1.48, 1.29, 1.40 | 3.44, 3.36, 3.63 | 171, 89, 100 |
| All changes of this entry, 6 processes | 1.37, 1.39, 1.36 | 3.48, 3.51, 3.48 | 90, 90, 90 |

**The whole gain in CPU time, 1.4 cores, comes from the process count.** The code's changes are for the tail, and these runs show neither a gain nor a cost of theirs beyond the noise.

With 750,000/s offered, the machine is saturated and refuses the excess. The first row then settled 345,000, 425,000 and 430,000/s at a p99 of 468 to 509 ms, with 3.7 ledger cores. The last settled 508,000, 580,000 and 523,000/s at 343 to 410 ms, with 2.3 to 2.5.
Its median time from the certificate to the sync was longer, 6.8 to 7.0 ms against 4.0 to 5.2.

A node with half of the shards has five times the serial work before its announcement. `BenchmarkCommitOfPeakBatches` times that on four busy CPUs, in ms, in alternating runs:

| Change | Operations/s | Before | After |
|---|---|---|---|
| Hash and validate on a thread per 128 KiB, p50 | 750,000 | 6.6, 6.7 | 6.1, 5.4 |
| | 2,000,000 | 14.5, 12.4 | 9.4, 6.7 |
| Start the next log segment between two batches, p90 | 2,000,000 | 14.1, 21.6, 15.1 | 12.4, 12.9, 14.3 |

At 250,000/s a batch is below the size of two threads, and the same code gave 4.0 to 5.9 ms, which shows the noise. The replicas of a group have equal logs, so they all filled a segment in the same batch: one in 50 at 250,000/s, and one in 6 at 2,000,000/s.

A profile of one of six processes is flat. So these were not built, each estimated at under 0.03 cores in all: a certificate from two matchers instead of three, and fewer ticks. A node already verifies each certificate once, and exchanges no inventory while it is current.

## Snapshots of a large state

A ledger node was reported to stall for 1.8 s per snapshot at 20 million accounts. `BenchmarkSnapshots` gives one node half of those accounts, two threads, and a snapshot every 10 s. **It did not reproduce that stall**: the encoding already ran in steps.
A snapshot costs it about 0.7 s to encode, 0.3 s to write and 2 s to check. These steps could still delay a commit or a read, and were changed together:

- `slices.Grow` cleared the whole buffer in the state's queue, and `patch.Apply` could copy the whole state, each in one call that a garbage collection must wait for with every goroutine stopped.
- All traders' IDs were sorted in one step.
- Siblings started 0.3 s apart with 32 nodes, and would start 1.7 s apart with six. They now have turns of a ninth of the interval, for the check too. The benchmark has one node, so that was not measured.

| Alternately, on four CPUs of a busy machine, ms | Before | After |
|---|---|---|
| Commit, p99 | 41, 26, 16 | 12, 15, 12 |
| Commit, slowest | 109, 113, 36 | 20, 75, 31 |
| Read, slowest | 19, 25, 29 | 15, 27, 14 |

The later commit also has the other changes of this entry, and no collection fell into its runs, against two in each earlier one. So the table does not isolate a cause.

**The cost still follows the state, not its changes.** Two thirds of it is hashing, and every leaf has a new salt in each snapshot, because an unchanged hash would reveal an idle neighbor.
Only fewer snapshots could lower it. A node could skip those for which its log has grown by less than its state, but a download and a proof need one batch on several nodes, and the matchers would still hash all of it. That was not built; `snapshot_interval_batches` has the same effect.
