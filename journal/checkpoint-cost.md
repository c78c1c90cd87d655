# Checkpoints that cost what changed

## Problem

At 700,000/s a matcher of 0.3.0 wrote 101 bytes per operation, and 1,000,000/s failed on a disk but not on tmpfs.
A checkpoint rewrote the whole state every 21 batches.

## How much is there to gain?

Before building anything, `peak` ran at 1,000,000/s for 45 s on a 32-vCPU VM with parts switched off, twice each, in turn.

| Variant | Disk bytes per operation and matcher | p99, ms | Failed, % |
|---|---|---|---|
| As released | 89; 81 | 1,860; 1,708 | 24; 5.2 |
| No checkpoint | 64; 64 | 2,703; 1,098 | 6.9; 0 |
| No checkpoint and no snapshot | 62; 64 | 1,251; 2,114 | 3.6; 13 |

My guess had been that the periodic writes caused the stalls. They did not: every variant kept 26 of the 32 vCPUs busy, and the last run
stalled on its logs alone after about 14 GB. Checkpoints were 18 of 81 bytes, and snapshots 2. So the work here is limited to bytes, and to pacing.

## What a checkpoint holds

At 1,000,000/s the nonce table was 33 MB of it, about as much as all balances. I had expected balances to dominate. No incremental format helps the table,
because an entry lives for about 15 batches and so appears in one checkpoint only.

| Option | Outcome |
|---|---|
| Rebuild the table from the chunk log at a restart | Not built: it hashes every envelope of 15 batches again before the replay can start |
| A keyed 8-byte tag in the private checkpoint | Not built: a certified snapshot soon after the restart needs the real IDs |
| 16 bytes of the ID, differences of trader and nonce, and no expired entry | Chosen, as a rule of version 3: about 23 bytes per entry instead of 45 |
| Write without a sync, and leave it to the page cache | Not built: it would serve a killed process, but not a power loss |
| A dirty bit per holding | Not built: it puts a cache miss in every posting, and holdings are renumbered when empty ones are freed |
| A chain of patches | Not built: a restart reads all of them, each with its own nonce table |
| One patch of the last whole checkpoint | Chosen. It needs only to know which piece of the encoding is which trader's |

A new whole checkpoint is written once a patch would raise the mean size since the last, which minimizes that mean and needs no constant.
In one run the whole checkpoint had 48 MB and its patch 12 MB. With the compact envelope, a matcher then wrote 56 bytes per operation at 700,000/s and 50 at 1,000,000/s, in one 36 s run each.
The two changes were not measured apart from each other.

## What still costs the whole state

Encoding a checkpoint for the comparison, writing a snapshot and hashing the shards. At the reference size they take about 0.1 s in 4.2, 0.3 s in 30 and 0.6 s in 30 of one core.
Incremental state roots need salts that outlive a snapshot, which changes the ledger's verification and the proofs of both SDKs.
