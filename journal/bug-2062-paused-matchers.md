# Bug 2062: settlement pauses for over a second around two paused matchers

The [independent check](independent-check-of-rules-5.md)'s `paused-matchers` stops two matchers for 3 to 4 s, waits until every node is ready, and repeats that ten times. It found gaps of 1.02 to 1.16 s, against a promised 1 s.

## How it was traced

Given three or four CPUs, the scenario pins all seven matchers and six ledger nodes to **one** of them, and not to three as first recorded. That core is about 85% busy without a fault.
A temporary build logged each view, vote, report and result with its time. It was read beside `GODEBUG=gctrace=1`, each process's CPU time per 100 ms, and `perf`. There were four causes.

| Cause | Evidence | Change | Test |
|---|---|---|---|
| A matcher had six threads, also with 0.4 CPUs to itself. The kernel divides a core by threads, so a resumed matcher took two shares, and each handover between a healthy one's threads waited in the run queue | In the 800 ms after a resume, the two took 109 to 144 ms each, and the five that settlement needs 60 to 81. Each of about nine serial steps of a batch took 100 ms | No spare threads with less than a CPU per matcher | `TestMatchersWithLessThanACPUEachHaveNoSpareThreads` |
| A heap just beyond its reservation of 20 MiB grew by 25%, or 7 MB, so each matcher collected once a second | On the saturated core, the two stop-the-world phases took up to 300 ms together. With two matchers behind, each such pause stops settlement | A reserved heap grows by at least 64 MiB | `TestSmallHeapGrowsByAMinimumSize` |
| A matcher was ready while it was still ten batches behind. The next two were then paused, which left three that could sign. A rolling restart had the same defect | A gap of 1.39 s began with a pause, and not with a resume | After a catch-up, it is ready once it has cleared every settled batch | `TestMatcherThatCatchesUpIsReadyOnlyOnceItHasClearedEverySettledBatch` |
| The congestion raised the median latency to 190 to 330 ms, and the proposal timeout to three times that. The median outlasts the congestion, so the next paused leader cost all of it | Proposal timeouts of 570 to 1,030 ms, in gaps of 0.86 and 1.13 s | Its allowance is at most one latency plus twice `view_timeout_ms`. Nothing changes below a latency of `view_timeout_ms` | `TestLeaderThatFailsAfterACongestionIsReplacedWithinASecond` |

The first guesses were wrong. Stored checks apply only to chunks of 32 envelopes or more, and these have about 12. A matcher that led while it caught up cost about 100 ms, and not a second.
60fd7702 has all four causes too, so its two passes show no regression.

## Runs

`--reveal-mode escrow --rate 1000` on three CPUs of a busy machine, without the profile. The gaps are between result certificates, from the trace; the verdict is the checker's, whose gaps end at a client.

| Nodes | Seed | Gaps above 450 ms | Longest, ms | Verdict |
|---|---|---|---|---|
| Before | 256 | Not traced | 1,391 at a client | Fail |
| Before | 257 | 13 | 1,127 | Fail |
| Before | 256 | 20 | 1,204 | Fail |
| Heap, readiness, and A below | 256 | 19 | 1,134, while others' writes slowed the syncs to 50 to 100 ms | Fail |
| The same, with a matcher also counting itself | 256 | 8 | 1,001 | Fail |
| And B | 256 | 13 | 1,023 | Fail |
| And C | 256 | 13 | 913 | Fail |
| And C | 257 | 7 | 725 | Pass |
| All four changes, with A to C | 256 | 1 | 501 | Pass |
| All four changes, with A to C | 251 | 2 | 713 | Pass |
| **All four changes** | 256 | 1 | 487 | Pass |
| **All four changes** | 251 | 11 | 802, beside heavy disk writers | Pass |

Two further runs were discarded, because the launching shell's exit sent SIGHUP to the paused matchers in one, and two networks had the same ports in the other.
The threads made the largest difference. The other three changes were not timed separately.
The unmodified checker then passed db76ee33, built with the profile, with the seeds 256, 257 and 251. The margin is small: the core is still saturated during a catch-up, and slow syncs on all five matchers add to the gap.

## Rejected: treating backlogged matchers as absent

In the traces, healthy leaders timed out after 80 to 100 ms, because the resumed matchers voted again and so no longer counted as absent. One needless nullify vote then cost a finalization, or about 300 ms.
So a matcher whose result signatures trailed a quorum's by over three batches (A) counted as absent, (B) was skipped as leader, and (C) two such matchers added twice `view_timeout_ms` to the timeout.
Four of five runs still failed, and it shows no clear gain beside the four changes. It was removed, and is commit 81e16922.

Pacing the catch-up cannot help here: at twice the live rate, it needs the 16% of the core that it already got. It also [failed for a returning site](site-return.md#three-further-attempts).
