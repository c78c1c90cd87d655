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

## Ten times the population

`peak_tenfold_population` had a p99 of 1,896 ms and refused 2.8%: for 14 s after a snapshot, each second's worst operation took 1 to 2.4 s. The hashing explained only a third of the matchers' extra CPU time.
By reading, a first snapshot and checkpoint touched over 3 GB of new memory on each matcher, and 0.5 GB on each of 32 ledger nodes. Those also all encoded at one moment, and all hashed at another. No profile of that run confirms this.

| Option | Decision |
|---|---|
| Keep the salts, and hash only changed leaves | Rejected. An unchanged sibling hash in two proofs tells a trader that its neighbor was idle. New salts for groups of 16 leaves would rehash half of them at 5% changed. |
| Fewer snapshots for a larger state | Rejected: a rebuild replays more. |
| Reuse a trader's encoded balances | Not built: by estimate, most traders change within 30 s. |
| A matcher's snapshot shares the live holdings, and batches log the values that they replace | Chosen. Its memory follows what changed, and it now needs an explicit release. |
| A ledger node encodes in steps of 16,384 accounts, after its own delay. A batch first saves what it changes | Chosen. Reads wait for one step, not for the whole state. |
| A ledger node checks its certificate after its own delay of up to 3 s | Chosen. |
| Hashing reuses its buffers, and a patch's base is allocated once at its size | Chosen. The trees made 80 MB of garbage per 2 million accounts. |

With all four, and the other changes between 3c30620 and d806592, one run of 60 s on an idle 32-vCPU VM gave a p99 of 290 ms, a longest gap of 291 ms, no failure and no violation. They were not measured apart.
The matchers took 9.0 cores instead of 11.4. A capture took 4 ms at the median and 12 ms at the 99th percentile, including its wait for the commit.

## What still costs the whole state

The CPU time of encoding a checkpoint, writing a snapshot and hashing the shards. Hashing 20 million accounts takes each matcher 3.7 s of one core in every 30, of which SHA-256 is half.
