# The nonce table at 50 ms batches

**Problem.** At 2,000,000 operations/s with 50 ms batches, the search of the nonce table took 9% of a matcher, and the table was 100 MB of a checkpoint that was due every second.

- A nonce below its trader's highest was searched in each of up to 200 [sorted runs](admission.md#sorted-runs-instead-of-a-hash-table). One high nonce caused that for 10 to 20 s, and a second search ordered the client's envelopes.
- Rules 4 keep an entry for `max_expiry_batches` if it is its client's last in a batch, which nearly every entry is.
- The checkpoint's interval was 21 batches at any batch interval.

## Changes

`BenchmarkBatch` of `matcher/verdict` on one busy Zen 4 thread: 450 batches of 24,000 envelopes from 40,000 traders, which expire after 100 batches. One nonce in 3,000 is far too high.
The three variants ran at the same time, three times. Times are per batch.

| Variant | Verdicts, ms | Commit, ms | Table in a snapshot, MB |
|---|---|---|---|
| 0.5.0 | 59.2, 54.7, 51.6 | 2.3, 2.0, 1.7 | 105 |
| A hash index of the runs, and one record per client | 15.5, 15.2, 13.6 | 1.9, 1.9, 1.7 | 50 |
| Also each trader's highest nonce in each generation of the index, and prefetched envelopes | 9.9, 10.2, 9.0 | 2.0, 2.1, 1.8 | 50 |

At 20 batches a second, that is 0.9 cores less per matcher. Checkpoints now come every 4.2 s, so with 50 ms batches the table costs 12 MB/s of disk writes instead of 100, by calculation.

- **The index** maps a trader and a nonce to a batch, in 8 bytes per entry. A generation has a fixed capacity and is dropped whole, so nothing is rehashed or deleted.
- **A client's record** is its last admitted nonce. No lower one is admitted while the record lasts, so the last is the highest. The records decide under rules 4 too, whose entries remain only for their certified snapshots.
- `TestReleasedRulesKeepTheirVerdictsAndSnapshots` compares random histories under rules 1 to 4 with fixtures that the old table recorded.

## The serial part

With the search gone, the counting sort by trader was most of what no second thread could share, and it also read an array of all traders in every batch.
Now a radix sort orders only 8-byte keys, and each parallel task copies its own candidates. By the profile of one run, the serial part fell from 1.2 to 0.5 ms per batch.
On four busy threads the verdicts took 5.6, 7.6 and 5.9 ms before, and 5.6, 6.3 and 5.1 after. One run of 0.5.0's table took 17.

Deciding each chunk on its arrival was not built. Keys, quotas and the order of a trader's nonces depend on the batch, so only a copy of the fields could move, and the verdicts already overlap the vote.

## Options that lost

| Option | Why |
|---|---|
| The index alone, with prefetching | The second row. I had estimated 30 ns per lookup, and measured 230: three or four probes each miss the cache and the branch predictor |
| Linking each entry to its trader's previous run | Not built. At the target a trader is in 45% of the runs, so it would only halve the search |
| 8 bytes of the ID instead of 16 | Not built. A trader could find a collision, and get an acknowledgment for an envelope that is never applied |
| Writing each run once, beside the checkpoint | Not built. An entry lives for 5 s, so it is in 1.2 checkpoints on average |

## On real processes

`peak` with `--preset low-latency` on one 32-core machine, 10 s per rate, three alternating runs without the build's profile. Both builds are d07a2323.
The first has this page's changes reverted, and also the [chunk schedule](chunk-schedule.md), the [padding](narrow-padding.md) and the IFMA point addition. No run had a violation.
The host delayed one run of each, which is in parentheses: by 75 s of vCPU time before, and 197 s after. That last run failed 21% at 500,000/s, and no other failed any.

| | Before | After |
|---|---|---|
| 250,000/s: matcher cores | 10.46, 10.33 (10.65) | 8.14, 8.68 (9.47) |
| Gateway cores | 2.90, 2.96 (3.00) | 2.33, 2.52 (2.64) |
| Settlement p99, ms | 92, 91 (118) | 90, 94 (199) |
| Verdicts p50, ms | 4.3, 3.8 (5.1) | 1.5, 1.6 (1.9) |
| Held past a cut, % | 0.14, 0.08 (0.9) | 0.45, 0.49 (4.9) |
| Disk bytes per operation and matcher | 127, 128 (126) | 99, 99 (98) |
| 500,000/s: settled/s | 456,000, 455,000 (353,000) | 500,000, 499,000 (373,000) |
| Settlement p99, ms | 1,827, 1,880 (5,030) | 188, 232 (3,199) |
| Verdicts p50, ms | 11.3, 10.0 (13.2) | 2.5, 2.6 (4.0) |
