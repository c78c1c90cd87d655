# What delays a sync

## Problem

At 2,000,000 operations/s with 50 ms batches, [agreeing on a cut](where-the-time-goes-3.md) took 34 ms, and each sync of a vote 3.1 ms with a p99 of 29. A ledger node took 5 to 7 ms for a commit, and a starved one 33 to 38.

## Where a cut's time goes

Execution traces of 1 s from two matchers of that run, and the counters of all:

| Guess | Finding |
|---|---|
| Votes wait behind chunks or slices on their link | No. They have had a connection of their own |
| They wait for a missing chunk | Rarely: a matcher requested 133 chunks in the run |
| They wait in the event loop | 0.5% of its rounds waited over 2 ms, about one per batch. It computed for 19% of the time and was busy for twice that, so the kernel had preempted its thread |
| They wait for a thread | Yes. A runnable socket reader waited 0.5 ms at the p90 and 2.9 at the p99, and a new worker 1.1 and 4.7. A cut has about twenty such wake-ups in series |
| They wait for the disk | Yes. A write of 4 KiB took up to 12 ms while a chunk's sync ran, and the four logs had a system call running for 0.8 to 1.3 s per second |

The roofline is four hops and two syncs. With that run's hops of at least 1.5 ms and an idle disk's 0.4 ms per overwrite, it is 7 ms; at 1,000,000/s a cut took 15.
The stages `proposal_stored`, `proposal_durable`, `proposal_finalized`, `decode_chunk` and `peer_round_trip` now divide it, and a trace has every stage and message.

## What a sync costs

Medians in ms of a C program that alternates the variants, on two idle 4-vCPU VMs with journaling ext4. The last column is a busy VM without a journal, with 512 KiB.

| Write and `fdatasync` | 4 KiB | 896 KiB | CPU time of the latter | No journal |
|---|---|---|---|---|
| Extends the file, through the page cache | 1.56, 1.14 | 5.43, 3.43 | 3.3, 2.2 | 1.02 |
| Extends it, direct | 1.45, 1.07 | 1.91, 1.29 | 0.16, 0.12 | 0.72 |
| Into `fallocate`d space, direct | 1.41, 1.04 | 1.84, 1.23 | 0.12, 0.09 | 0.57 |
| Overwrites, direct | 0.41, 0.32 | 0.81, 0.52 | 0.10, 0.07 | 0.55 |
| The same in one call, with `RWF_DSYNC` | 0.38, 0.32 | 0.76, 0.48 | 0.09, 0.07 | 0.52 |

An extending sync took nine disk operations there. On the starved ledger machines each took 4.5 ms, which explains their commits.

## Changes

| Change | Gain by itself |
|---|---|
| Pruning runs beside the syncs, and keeps up to 128 spare segments instead of 16 | The slowest batch of `BenchmarkVoteLatency`, below |
| A segment's summary, and the next one's header, are written beside the syncs | A rollover takes one sync of the chunk log instead of three, in one batch of seven. No gain shows in that benchmark, whose disk is idle at the time |
| A new segment of the vote log grows by 512 KiB of zeros at a time | By the table, 0.7 to 1 ms for each of two syncs in series, until pruned segments are reused after a minute or more. Not measured on a cluster |
| A ledger node that does not archive writes its log directly | By the table, 2 to 3.5 ms and as much CPU time per commit at 2,000,000/s. On the VM without a journal, `BenchmarkCommitOfPeakBatches` had a p50 of 2.7, 5.8 and 2.6 ms before, and 2.4, 2.3 and 2.4 after, at 250,000/s. At 2,000,000/s it had 5.0, 5.3 and 5.0, and 10.8, 5.0 and 5.1, because the validation is the longer part there |
| It keeps the batches of one expiry period in memory, up to 256 MiB | The direct writes need that. Rereading and checksumming them for confirmations of expiries was 20% of a node's profile at 2,000,000/s |

A ledger process that restarts now replays its log from the disk, as it did after a power loss.

**Pruning stopped every matcher at once.** It removed about 60 files of 48 MiB on the queue of the chunk log's syncs, when a snapshot became stable. No run of 60 s prunes the chunks of its full load, so none had shown it.
`go test ./internal/matcher/store -run '^$' -bench VoteLatency -benchtime 350x` makes a matcher's disk calls at 2,000,000/s, with one pruning. Cells are the p50, p99 and maximum in ms from a proposal to the durable finalize vote, with one hop of 2 ms.

| Alternating runs | Before | The first two changes | Also deferred chunks |
|---|---|---|---|
| A busy VM whose file system discards freed blocks | 5.6, 14, 625 | 5.1, 20, 154 | 4.7, 14, 257 |
| | 4.7, 18, 1,203 | 4.5, 13, 91 | 4.3, 16, 23 |
| | 5.0, 10, 602 | 4.6, 53, 403 | 4.8, 27, 84 |
| Two idle VMs whose file system does not | 5.5, 11, 46 | 6.5, 12, 23 | 5.5, 10, 25 |
| | 5.5, 9, 19 | 4.8, 8, 19 | 4.8, 39, 558 |
| | 5.1, 19, 120 | 6.1, 17, 82 | 6.7, 26, 35 |
| | 5.4, 9, 41 | 6.3, 21, 54 | 7.6, 37, 142 |

The first three rows of the new code still removed all but 16 files, which the final version does not.

## Not kept

| Option | Outcome |
|---|---|
| The next batch's chunks start no sync from a proposal until its finalization | Built (a047a4a1), and the last column above: no gain, and a longer tail. The trace had suggested several ms |
| One call with `RWF_DSYNC` | At most 0.05 ms |
| `fallocate` | Converting an unwritten extent commits the journal too |
| Zeros ahead of the ledger's or the chunks' log | It would save 1 ms more, and doubles the bytes. On a disk of 125 MiB/s each new segment would hold up a commit for 60 ms |
| Validating slices before their certificate | Not built. Slices from the fifth matcher arrive with the certificate, and a batch waits for two replicas of every shard, so few batches would gain |
| A ledger node subscribes to the matchers that sign the most certificates | Built (2dc504dc). In the simulator, with 8 ms per slice, the p50 and p99 of the assembly were 7.4 and 14.7 ms before, and 7.6 and 14.9 after. Three other layouts changed by at most 0.3 ms. In a trace, a slice of 1.1 MB took 5 to 14 ms on the network, which is the assembly's roofline there |
| Every slice from two matchers | Not built: a matcher would send 37% more bytes |

## One starved machine

`BenchmarkStarvedMachines` pauses machines for a third of their time, 5 ms at the median and 50 at the p99, with hops and syncs of 2 ms. It measures the clients of a healthy gateway over three seeds of 30 s, in virtual time.

| Starved | p50, ms | p99 | p99.9 |
|---|---|---|---|
| None | 53 | 89 | 93 |
| A ledger node | 53 | 89 | 92 |
| The other gateway | 52 | 88 | 91 |
| A matcher | 54 | 90 | 110 |
| Two matchers | 56 | 97 | 125 |
| One of each role | 56 | 91 | 131 |

So no role waits for one particular node. A starved matcher shows only in the p99.9, probably as a leader that is late by less than its penalty's threshold.
On real machines, two starved ledger nodes of one group did delay every batch, as any two of three replicas must.
