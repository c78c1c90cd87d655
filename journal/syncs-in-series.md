# Three syncs in series

## Problem

Eight syncs lay between a cut and its settlement: the chunks, two for each of two votes (the log, then `synced.position`), two for the finalization after clearing, and the ledger's.
The keys' sync overlapped clearing, but held back the next batch. On cloud disks a sync has a p99 of 30 to 60 ms, so they set the tail.

## Design

| Change | Why it is safe |
|---|---|
| A second copy of the vote log, synced beside the first, replaces the marker | A vote leaves only once both have it, so damage that looks like a torn write leaves it in the other. A start replays the union, and logs the unfinalized views to both again |
| The notarize vote is synced beside its chunks | It is held until the application answers `Valid`, also after a restart |
| The finalization is synced when it arrives, to one copy | The result's signature waits for it. Losing it cannot make a matcher contradict itself |
| Clearing continues while the keys are synced | The signature, the snapshots, the checkpoints, the archive and the status wait in one queue. The slices do not: a ledger node stores them only with a certificate |
| The chunks' sync starts at the proposal instead of the report | A late chunk no longer waits for a running sync. The result's signature now also waits for its chunks, which it had not |
| A leader whose reports are on time is not skipped for late votes | It affects only timing. One that does not propose still times out |
| A log starts its next segment after a finalization, from 75% of its size | It took four syncs, at the same batch on every matcher |
| Pruning keeps the segments of the needed blocks, instead of rewriting them | The rewrite cost up to two snapshot intervals of blocks in one sync |

The keys depend on the finalize votes, and the ledger's sync on the result, so the dependency chain has a fourth sync. It shows only where it takes longer than decryption and clearing.

### Merging two copies

Sequence numbers were the first idea. A start that cannot read one copy would reuse numbers, and logs of earlier releases have none. The records are idempotent, so the union needs no order, only these rules:

- The log is complete if one copy has a state record and no gap. Otherwise the larger of the copies' gaps counts.
- An abstention in either copy applies.
- A vote can reach one copy, never be sent, and be contradicted while that copy gives EIO. If both are readable later, the voter sends neither, and abstains until that view is finalized.

Damage to the last sync of both copies is not detected, as damage to the log and its marker was not. One damaged copy used to cause abstention, and on three matchers a halt; it now causes neither.
A directory of 0.5.0 has no mirror, so its marker is read until the mirror has a record.

## Measured

`BenchmarkSyncLatency`: 50 ms batches, hops of 0.1 to 1.1 ms, and independent log-normal syncs with a median of 3 ms on every node. Clearing takes no time. A slow disk has a median of 100 ms.
Each cell is the p50 and p99 of the settlement in ms, from three seeds of 35 s with escrow. "After" is d133adb3, which has every change but the fifth and sixth.

| Sync p99, ms | Before | After | One slow disk, before | After | Two, before | After |
|---|---|---|---|---|---|---|
| 3 | 65, 91 | 49, 74 | 67, 92 | 49, 74 | | 50, 75 |
| 10 | 71, 99 | 54, 79 | 74, 103 | 56, 83 | | 60, 89 |
| 30 | 89, 131 | 64, 99 | 100, 154 | 72, 116 | 132, 257 | 92, 195 |
| 60 | 121, 211 | 84, 153 | 156, 295 | 104, 230 | 253, over 30,000 | 166, 437 |

The empty cells failed the run's final check, because the benchmark then left the disks slow.
With trader reveals and one seed, the same four rows went from 88, 114 to 64, 90; from 110, 147 to 72, 98; from 157, 207 to 103, 159; and from 219, 330 to 159, 268.

Each change by itself, as the latency without it, from five seeds:

| Without | Sync p99 30 ms | 60 ms |
|---|---|---|
| Nothing | 64, 99 | 84, 157 |
| The copies side by side | 71, 107 | 93, 172 |
| The vote beside the chunks | 68, 105 | 88, 168 |
| The early finalization | 69, 105 | 88, 161 |
| Nothing, with a clearing of 30 ms | 86, 121 | 104, 171 |
| The early finalization, with that clearing | 91, 126 | 107, 192 |
| Clearing beside the keys' sync, with that clearing | 88, 122 | 105, 172 |
| Nothing, with chunk segments of 12 KiB | 64, 100 | 86, 161 |
| The early rollover, with those segments | 67, 104 | 87, 162 |

The keys and the rollover gain only 1 to 4 ms. I had expected more of the keys, but the slowest two matchers do not count.

### Real processes

`peak` with `--preset low-latency --ledgers 6 --time-scale 0.2` on an idle 32-core machine, without PGO, in three alternating runs of 60731dde and d133adb3. None had a failed operation.
For the second pair of columns, a temporary patch added a log-normal sleep to each file's sync on every node, with a median of 3 ms and a p99 of 30.

| At 250,000/s | Before | After | Slow syncs, before | After |
|---|---|---|---|---|
| Settlement p50, ms | 66, 64, 65 | 62, 64, 65 | 132, 132, 129 | 94, 94, 95 |
| Settlement p99, ms | 94, 92, 94 | 90, 92, 93 | 215, 200, 195 | 137, 142, 143 |
| `order_cut` p50, ms | 7.3, 7.5, 7.3 | 6.0, 6.3, 6.8 | 48, 47, 47 | 28, 27, 27 |
| Matcher cores | 10.2, 9.7, 10.2 | 9.9, 10.3, 10.3 | 9.6, 9.6, 9.7 | 10.1, 10.0, 10.0 |
| Disk bytes per operation and matcher | 106 | 106 | 100 to 101 | 104 to 105 |

With this machine's syncs of 1.2 ms, the gain is within the noise. Slow syncs used to stretch the batches, which saved CPU time and bytes.

### Slow disks

I had assumed that a quorum of five hides two slow disks. With constant syncs of 11 ms and two disks of 300 ms, the p95 from the cut to the watermark shows that it did not:

| Variant | p95, ms |
|---|---|
| No slow disk | 52 to 53 |
| Two, at d133adb3 and with the short proposal timeout | 68 to 76: their views were skipped, at one sync each |
| They lead while their reports are on time | 54 to 63: a late chunk waited for the sync that the report had started |
| And the chunks' sync starts at the proposal | 54 to 55 |

A slow disk's own latency thus no longer shows. The loss of the quorum's slack does, if the other disks have a tail: each step then waits for the slowest of five instead of the third slowest of seven.
Two dead matchers give the same, 96 and 200 ms against 92 and 198. That is inherent while five signatures each need a sync: with a p99 of 30 ms, the slowest of five syncs exceeds 50 ms in 1% of the rounds.

### Syncs and CPU time

A matcher syncs 7.5 times per batch instead of 8.6 in the simulator, and 6.8 on real processes at 12,500 operations/s: three and two for the copies, and one each for the chunks and keys.
A vote of 900 bytes, in three alternating runs of 500 on a busy VM, with the CPU time of a 1 ms sleep included:

| | p50, ms | p99, ms | CPU, ms | Bytes |
|---|---|---|---|---|
| One log | 1.1 to 2.0 | 7.4 to 7.7 | 0.57 to 0.68 | 5,020 |
| The log, then the marker | 2.2 to 3.9 | 12.0 to 14.8 | 0.80 to 1.04 | 5,040, and the marker's page |
| Two copies | 2.2 to 2.7 | 8.6 to 10.8 | 0.84 to 0.91 | 10,030 |

So a further sync costs about 0.25 ms of CPU time, and all of them about 0.25 cores in seven matchers with 50 ms batches.

## Rejected

| Option | Why |
|---|---|
| No sync before the finalize vote; a logged notarize vote forbids nullifying after a restart | With an equivocating leader, two silent liars and one restart, that view can never end |
| No sync before the notarize vote; a synced lease on the next views | An unsafe prototype without that sync bounds the gain: 58, 91 and 69, 128 ms in the table above. A notarized block could then exist on no disk, and the bound of an abstention assumes that a signer remembers its view. Both need new proofs |
| Send a vote once either copy has it | Damage to that sync is then undetected if the power fails before the other copy's |
| Both copies in one file, with one sync | A prototype that syncs one copy bounds the gain: 60, 96 and 75, 140 ms. A truncated or lost file would take both |

## Tests

`simulate seeds --power-loss` checks the disk at every signature, and `simulate bugs` shows that it finds seven wrong orders. Its first version took the batch before the first epoch for an escrowed one.
An early finalization leaves directories with a closed batch and no keys, which the planner refused; `TestLostLedgerIsRecoveredWhileABatchAwaitsItsKeys` shows it.
The second copy first failed `TestSpoolYieldsAFullDiskToTheLogs`, because each pruning rewrote the blocks twice. That led to the last change.
