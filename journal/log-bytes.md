# What a matcher's logs write

The target is 70 bytes per operation at the peak with 50 ms batches, from 102. It is missed, and the logs cannot close the gap.

## Roofline

From one 40 s run of `peak` with a twentieth of its traders and rate, which keeps its 3.65 operations per envelope. Costs per batch are scaled to 12,500 operations.

| Part | Bytes per operation | Could it be less |
|---|---|---|
| Chunks | 75, and 67 with slots of 24 bytes by `BenchmarkMatcher` | The signature, salt and padded body are random or must not show their length. The trader and its key are 9 |
| Envelope keys | 4.5 | No: 16 random bytes per envelope |
| Page rounding | 2.3 to 3: one page of 4 KiB for each of 7 to 9 syncs | Only with fewer syncs |
| Blocks, votes and certificates, in two copies | 0.5 | Pruning no longer writes the blocks two more times |
| Snapshots and checkpoints | The rest | |

The chunks and their keys alone exceed 70. At the real peak, at d133adb3 and before the narrower slots, a matcher wrote 106 bytes per operation, of which the chunk log had about 80 with its rounding.
The second copy of the vote log did not change that total, because the chunk log syncs less often.

## Options

| Option | Outcome |
|---|---|
| Direct writes in units of 512 bytes | Built. An append of 900 bytes counts 1,431 instead of 5,020, at the same latency and CPU time. The disk's physical block has 4,096 bytes, so it writes the same, and a disk without 512-byte sectors refuses it. Not kept |
| Summaries of segments without a sync | Built. It saves a sync per segment and no byte, and a power loss makes the next start scan half of the log. Not kept |
| A mirror without blocks | Not built: 0.15 bytes, and a damaged first copy would lose them |
| A dictionary of traders' keys, in two copies | Not built: at most 9 bytes, which still leaves over 70. Every chunk would depend on another file, and encoding would precede the vote's sync |
| Starting no sync before the cut | Not built: under 1 byte, and the vote would wait for a whole batch's bytes |

## A second look

A matcher wrote 91 bytes per operation at 400,000/s on one machine, and 70 to 80 at 1,000,000 to 2,000,000/s on separate ones. By estimate, the 96 of the peak are 67 of chunks, 4.5 of keys, 3 of rounding, 5 of snapshots and 16 of checkpoints.
Without any checkpoint that leaves 80, and 71.5 with the dictionary too. A checkpoint every 8.4 or 12.6 s would give about 90 or 88, and a longer restart. It was not built.
