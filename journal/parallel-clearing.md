# Clearing with a hot trader

With escrow no window hides clearing. The target is 20 ms for 200,000 operations on eight cores, with one account in 70% of the fills, and five times the speed of one core. **Both are still missed.**
Figures are medians over batches of `GOMAXPROCS=8 go test ./internal/clearing/exchange -run '^$' -bench ApplyBatch/four -benchtime 15x` on a 32-core Zen 5 VM that also ran other jobs.

## Roofline

One core takes about 110 ms, so eight would need 14 ms. But the same tasks take 143 to 152 ms of CPU time on eight cores, presumably because each phase reads what other cores wrote. That gives 18 to 19 ms, plus
1.2 ms of serial planning and counting. So this design reaches 20 ms only if no core ever waits.

## Options

| Option | Decision |
|---|---|
| Apply a hot trader's operations per instrument when funds suffice and no ID spans instruments, and serially otherwise | Not built. It is two implementations of one rule, and one cancel-all or scarce balance loses the gain. |
| Keep one serial order, and move nearly all work out of it | Chosen. |

- Decoding, validation and lookups in the state of earlier batches only read, so all cores do them for a heavy trader. Step 1 only closes such orders, so "no conflict" stays true.
- A new order goes straight to its book, and joins its trader's tables at the commit only if it is still open. Most of the hot trader's orders never do.
- The auctions encode the fills, and merge consecutive ones of one account into one message.
- Routing copies in parallel, and no serial pass visits every trader.

## Attempts

| Step | Hot trader's step 1, ms | Batch, ms |
|---|---|---|
| Before | about 15 (estimated) | 39 |
| The four changes above, with a full ID table and self-trade heaps for the new orders | 13.6 | 33 |
| Bounds on the new orders' IDs and prices, with those structures built only on demand; new price levels inserted at once | 5.2 | 24 |

The first redesign was *slower* on one core (175 against 143 ms), and on an idle Zen 3 machine it gained little on eight (49 to 53 against 52 to 57 ms). The wrong guess was that
scratch tables stay in the cache: the hot trader's were 6 MB. The bounds rely on increasing client order IDs, as both SDKs generate them. Other IDs take the path of the second row.

Inserting levels at once changed the order of one-batch orders' closure records, which had depended on whether their level existed. A fixture caught it, and the old order is now kept explicitly.
Afterwards the old and the new code gave identical headers and snapshots under rules 1, for 400 random seeds and for the reference workload with 200 and 5,000 price levels.

| Tried | Before, ms | After, ms | Kept |
|---|---|---|---|
| A branch-free varint decoder, and prefetching heap children | 23.8 | 24.8 | Yes: the stalls on heap children fell from 0.39 to 0.24 s in a profile, but no gain is established |
| Prefetching the sequential output buffers | 25.3 | 25.7 | No |
| Preparing the hot trader's operations on its own core | 25.7 | 28.5, 29.6 | No |

## Result

Three alternating runs, in ms. The new code also builds the [section trees](slices.md) of rules 2.

| Case | b994c0d | 9574b34 |
|---|---|---|
| 200,000 operations, eight cores | 37.9, 35.2, 36.8 | 29.4, 26.5, 24.1 |
| The same, until the result | 33.7, 31.2, 32.4 | 24.4, 24.1, 21.7 |
| One core | 155, 106, 150 | 114, 110, 120 |
| 50,000 operations, four cores | 22.7, 14.8, 14.0 | 26.4, 14.9, 16.1 |

So the speedup over one core is 3.9 to 5.0, and on four cores, where the hot trader was not the limit, the new code is up to 16% slower. Of a 24 ms batch, step 1 takes 9.8, routing 1.7, the auctions 4.7,
posting 2.2, the slices 2.3 and the commit 2.3. No line of the profile exceeds 3%. The hottest instrument's auction takes 3.8 ms, and is the next serial limit.
At 50,000 operations the section trees take 9% of the CPU time, which may be much of that slowdown.

## Second pass

Recorded batches of 200,000 operations were replayed with cold caches. The variants ran at the same time on one core, and CPU time was compared, which is repeatable to about 2%. All gave the same state digest.

| Change | Before, ms | After, ms |
|---|---|---|
| Self-trade checks read a bound in a position table, and the heaps are joined only when an order crosses it | 125.3 | 113.9 |
| Messages are written in place | 113.9 | 109.0 |
| Buffers belong to workers and to weight ranks. Kept for floods, whose task changed between batches | 109.0 | 112.2 |
| A radix sort of executions; only removed book entries are prefetched | 112.2 | 105.8 |
| One phase fewer, and a checksum instead of sums per asset. These remove about 0.8 ms of serial time | 102.0 | 101.9 |
| Positions are prefetched | 101.9 | 99.0 |
| Busy books keep their empty levels, and executed entries are prefetched. With the rows above, the hottest auction went from 3.7 to 2.7 ms | 99.0 | 99.2 |

Profiles by instruction found what those by line had hidden. Generic code zeroes a struct through a temporary, and that load failed store forwarding. A restored matcher had a separate copy of equal settings for each instrument, which cost 5%.

| No gain | Before, ms | After, ms |
|---|---|---|
| `PREFETCHW` for state and output buffers, eight cores | 21.7, 21.2 | 23.1, 21.9 |
| Less prefetching of whole books, more of streams, or groups twice as large; 50,000 operations on one busy core | 47.3 | 46.9 to 47.1 |
| A branch-free varint encoder for a snapshot's balances | 63 | 83 |

The benchmark above, in alternating runs and in ms. The new figures include a faster varint decoder.

| Case | 7c8cef5 | b066f76 |
|---|---|---|
| Eight pinned Zen 5 cores | 28.4, 25.5, 25.1 | 22.3, 21.5, 21.3 |
| The same, until the result | 25.4, 22.7, 22.6 | 20.1, 19.1, 19.0 |
| One core | 109 | 83 |
| Eight unpinned threads on another, idle 32-vCPU VM (5731059) | 43.2, 39.5, 40.1 | 39.9, 40.0, 42.5 |

So both targets are still missed, and the speedup is now 3.9. Why the last row gained nothing is not known. Each of nine phases loses about 0.3 ms to waking and awaiting its workers;
spinning between phases was not tried, because seven matchers may share a machine.

Eight cores still need 1.4 times the CPU time of one in every phase, although a hash benchmark scales 7.7 times on them. The guess that stores wait for other cores' copies was not confirmed.

## Third pass

A timer around each of the nine phases showed where eight cores wait. Of 25 ms, the work was 19.3, the serial gaps 1.1, and every phase lost 0.3 to 0.7 ms whatever its length.
The profile of one core is flat: apart from prefetch instructions, no line exceeds 2%.

| Change | Effect |
|---|---|
| Helper goroutines spin until the next phase, for at most 0.6 ms and a sixth of their working time | 27.1 to 25.0 ms, with CPU times of 177 and 176 ms. The two settings alternated by batch in one process, 40 batches each. |
| The last tasks of a phase are smaller, and routing counts in parallel | Not measured apart from the others. |
| Participants and new orders are prefetched | 1 and 3% less, in two pairs of runs that shared one core. |
| One worker per 32,000 of weight beyond eight | Not measured. It starts at about 220,000 operations. |

The guess had been that spinning costs 12% more CPU time. It cost none, presumably because parking and waking a thread costs as much. Only a matcher with its own host spins, because a saturated host was not measured.

Separate processes on a shared host (load 16 to 88), three alternating runs, in ms:

| Case | 2952643 | 9305977 |
|---|---|---|
| Eight cores | 30.0, 30.0, 30.7 | 29.7, 23.5, 25.5 |
| One core | Not measured | 134, 153, 106 |

**20 ms is still missed**, and the speedup of 4.2 to 6.5 is too noisy to show five. Eight cores need about 1.2 to 1.4 times the CPU time of one, which alone is 19 to 22 ms on this host.
Beyond eight cores, the hot trader's step 1 (6 ms), the hottest auction (3.5 ms) and that trader's posting (2 ms) remain serial.

## Packages

`exchange` had two types with over 70 methods each. It is now one package per step, with the containers, the state and its snapshots below them. The declarations were first regrouped inside the
package, and a program with type information then moved them and exported what crossed a boundary. Fixtures of random batches under rules 1, 2 and 3 gave the same state digests and snapshots.
The cost is that the steps' buffers are exported fields.

## Snapshots

Copying every trader paused clearing for 38 ms at the reference size. A snapshot now copies a trader when a background task or a later batch first needs it. With 400,000 traders and
20 million accounts (`BenchmarkSnapshotPause`, three runs), the call takes 0.09 ms, and the next batch 11.5, 12.4 and 11.6 ms against 11.1, 11.8 and 11.4 before it. The copy had to start at once: a batch that
followed without a pause did much of the copying itself, and took 16 ms longer.

### Ten times the population

All runs use escrow at 250,000/s. **The target of 300 ms is missed.** Starting the nodes takes 30 s, and the subkeys of 400,000 traders another 90 to 140 s, because a matcher serves them on one thread.

| Run | p99, ms | Failed |
|---|---|---|
| 400,000 traders, 36 s, on a 32-vCPU VM of which 3.3 vCPUs on average waited for the host | 1,710 to 2,708 by phase | 36 to 45% in the first three phases |
| 120,000 traders with 20 million accounts, 34 s, on 22 Zen 5 cores | 550; 628 around the snapshot batch, 304 after its hashing | 0 |
| The same for 24 s, with balances copied separately and only on a change or by the writer | 463; 457 and 296 | 0 |

None had a violation. In a first profile, checkpoints took 30% of a matcher's CPU time, so the operations that one must save now grow with the state.
What remains is the snapshot every 30 s: each matcher writes for 1.7 s and hashes for 3.6 s, and all ledger nodes encode their state at once, which delays reads by over 300 ms.
The matcher's capture took 5 ms at the median, including its wait for the commit. [checkpoint-cost.md](checkpoint-cost.md#ten-times-the-population) has what followed.

## Speculation's policy

Moving the policy out of `Exchange` hid the final reveals from it, so it no longer learned that a trader reveals at the close. `BenchmarkSpeculation/late_at_close` rose from 26 to 45 ms, and no test noticed.
`Policy.FinishBatch` restored that (22.6 against 25.9 ms).

## Fourth pass

Recorded batches were replayed with cold caches, and variants shared one core so that their CPU times could be compared. One core of a busy Zen 5 host took 35 to 51 ms for 50,000 operations, and 103 to 133 ms for 200,000.

| Part, at 200,000 operations | Share |
|---|---|
| Step 1: decoding and reading the state; applying | 24%; 16% |
| Auctions and their routing | 26% |
| Posting | 11% |
| Slices, of which SHA-256 is half | 10% |
| Commit | 12% |

Prefetch instructions are 10% of it, and no other line exceeds 2.5%. Six further changes, such as a decoder for two kinds of operation and fewer copies of a section, were each estimated at 1 to 3% and not built.
On eight threads each phase took its CPU time divided by eight, plus about 0.3 ms, so the loss is the CPU time itself: 55 against 34 ms for 50,000 operations, on a host with a load of 120.

The workloads around the reference were worth more. With 70% of the operations in one instrument, its auction took 41 ms of a batch's wall time, mostly in cache misses along its lists.

| Change, 200,000 operations | CPU time before, ms | After | Kept |
|---|---|---|---|
| From 8,192 changes on, a new entry points eight entries ahead in its level, and removals are prefetched. Hot instrument; reference | 105.2; 103.1 | 96.9; 106.9 | No |
| The same from 32,768 changes on | 107.7; 116.9 | 98.4; 117.9 | Yes |
| Grouped level searches from 512 levels on, with 5,000 ticks | 120.1 | 121.3 | No |

On an idle 32-vCPU VM of another type, `BenchmarkApplyBatch/four` scales much worse than on the host above. One run of 15 batches each, at d806592:

| Threads | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Batch, ms | 101 | 42 | Not measured | 45 |
| With one worker per 10,000 of weight instead of 32,000; not kept | | | 45 | 47 |

**So 20 ms, five times one core, and any gain beyond eight cores are all missed.** More workers change nothing, which suggests that the serial chain takes about 40 ms there: the hot trader's step 1, the hottest auction,
and that trader's posting and commit. My guess is that those wait for lines in the caches of other chiplets. It is untested: the phases were timed only on the other host. Time them on such a VM first, and then try `PREFETCHW` again.

## Fifth pass

Recorded batches of 200,000 operations were replayed with cold caches on a quiet 32-vCPU Zen 5 VM. A cache line moves between two of its vCPUs in either 47 or 220 ns.
The unchanged code took 111 ms on one thread and 15.7 on eight, so **both targets of `ApplyBatch` hold on this machine**. That is the machine's doing: Zen 3 was not measured again. Medians of one run, in ms:

| Phase | CPU time | Wall time, 8 workers | 32 workers | Longest task |
|---|---|---|---|---|
| Validation, planning and preparing the hot trader | 5.5 | 1.4 | 1.2 | 0.2 |
| Step 1 | 37.7 | 4.9 | 3.7 | 3.5 |
| Routing, twice | 3.9 | 1.2 | 1.3 | 0.2 |
| Auctions | 25.8 | 3.4 | 2.4 | 2.3 |
| Posting | 11.6 | 1.5 | 1.3 | 1.2 |
| Slices | 10.2 | 1.5 | 1.1 | 0.4 |
| Commit | 11.9 | 1.6 | 1.1 | 0.5 |

Eight workers take 1.2 times their roofline of 13.3 ms. On any number of cores, the longest tasks and the serial gaps take 9 ms. `BenchmarkMatcher` ran at 8.8 million operations/s on 8 threads, so 2.5 times that
allows 9.1 ms per batch, and nothing for wake-ups. With 32 workers it ran at 11.7 million, in one run: **the ratio is 1.3, and 2.5 is missed.** It needs the hot trader's operations and the hottest auction divided.

| Change | Before | After | Kept |
|---|---|---|---|
| One worker per 16,000 of weight instead of 32,000, with the next row; 32 threads | 16.6, 15.9, 14.7 ms | 14.8, 13.1, 13.8, with 16% more CPU time | Yes |
| `parallel.Run` waits for its iterations, and not for helpers that have not been scheduled; 8 idle cores | 14.8, 15.3, 15.3 | 15.5, 13.5, 15.4 | No |
| One worker per 6,000; 32 threads | 16.4 | 12.2, 16.8 | No |
| Helpers spin for up to 1.5 ms and half of their working time; 32 threads | 14.8, 13.1, 13.8 | 20.6, 12.3, 12.3 | No |
| They spin for up to 3 ms; `BenchmarkMatcher` with spare threads on 32 | 11.5 million/s | 10.1, with twice the CPU time | No |
| `batchhash.Sum` encodes four messages ahead, against a suspected store-forwarding stall | 66, 65, 65 ns per tree node | 66, 64, 64 | No |

Streaming finished slices was not built: it hides at most their phase, 1.5 ms. Nor was opening shares in parts: it hides at most the 7 ms of checking and decrypting at 2,000,000/s, and needs a digest per part.

One pair of 14 s runs at 1,000,000/s on one machine compared the change of `parallel.Run`, which was meant for a busy host, and an index of each nonce run by trader. The nonce search fell from 3.2 to 1.2% of a matcher's samples, and the index stays.
But clearing took 45 ms against 37, and the p99 was 381 against 320. An earlier run of the old code gave 43 and 406, so that may be noise. It shows no gain, and the change of `parallel.Run` was reverted.
