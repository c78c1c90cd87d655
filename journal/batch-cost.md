# The fixed cost of a batch in a matcher

## Problem

With 50 ms batches, seven matchers without any load used 1.2 cores, which is 8.5 ms per matcher and batch. At 5,000 operations/s on four contended CPUs they used twice that.

## Where it goes

`perf` of the seven matchers in `workloads/idle.json` with the low-latency preset, six ledger processes and three gateways, at 6ef43e6b on a busy host. Each sample counts once.

| Part | Share |
|---|---|
| The Go runtime's monitor thread | 13% |
| The scheduler | 12% |
| Reading sockets, TLS and the limiter | 11% |
| Writing sockets | 11% |
| `Matcher.advance` after each event, without signatures | 11% |
| Other handlers | 11% |
| Clearing an empty batch | 9% |
| Syncs | 8% |
| Verifying 22 signatures | 6% |

No function outside the runtime has 3%. Under light load a matcher has about 165 context switches per batch: 70 sleeps of the monitor thread, 55 futex calls and 45 polls, for 48 writes.
The cost is thus that of waking a thread with cold caches, about 50 times per batch. The protocol needs six all-to-all rounds of six messages: report, notarize, shares, finalize, cut signature and result signature.
By these shares, one round costs about 0.07 cores over all matchers.

## Tried

| Change | Gain by itself | Kept |
|---|---|---|
| [Forward fewer certificates](slow-matchers.md#forwarded-certificates) | 11 to 20% of the messages while a matcher is late or dead; none otherwise | Yes |
| Visit only unopened batches after an event, instead of all 40 retained ones | That function went from 1.9% of the samples to 0.85% | Yes |
| A timer slack of 500 us, inherited from the parent | 39 and 50 sleeps of the monitor thread per batch instead of 74 and 68. Matcher cores 1.93 and 2.23 against 2.24 and 2.29, on saturated CPUs | No. The runs disagree, and a process can set it for that thread only without cgo, or by executing itself again |
| One call with `RWF_DSYNC` per sync, and that call announced to the scheduler as blocking (cd353f26) | Matcher cores at 2,000/s on four busy CPUs, alternating: 1.71, 1.38 and 1.41 before, 1.46, 1.36 and 1.36 with the one call, and 1.45, 1.46 and 1.45 announced | No. The differences are within those between runs |

## Not built

| Idea | Why not |
|---|---|
| The cut signature in the share message | [Shares now precede the finalization](early-shares.md), which saves a hop and costs this one round |
| Shares in the write of the finalize vote | A vector's limit depends on the chunks that its receiver has seen, so it could delay the votes on their connection |
| Join signature checks | With five chunks per gateway and batch, a matcher has about 1.3 pending at a time with three gateways. Holding one delays every receiver's verdicts |
| Three matchers assemble the cut certificate | It would save about 0.1 cores. The other four could no longer serve notices or detect their own divergence at the cut |
| A worker runs the task that its completion submits | It would save about ten of the 55 futex calls |

Together these would save about a fifth of the fixed cost, or 0.3 cores. Halving it needs fewer rounds, or a runtime that does not poll.
