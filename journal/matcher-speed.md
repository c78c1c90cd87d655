# Matcher speed

Cluster figures are from `kiwara bench --workload workloads/peak.json` on one 32-core machine, and cores are summed over
the seven matchers. "Zen 3" is a quiet machine without AVX-512. "Zen 5" is one that other work shared.

## Sharing signature verification

Verification was 72% of a matcher's CPU at 125,000 operations/s, because all seven verified every envelope. Now a chunk's
digest assigns it to three, and the other four adopt three identical results. Zen 3, `--time-scale 0.2`, alternating runs:

| | Matcher cores | Settlement p99, ms |
|---|---|---|
| All seven verify | 16.7, 14.8, 14.8 | 1,053 (13% failed), 508, 512 |
| Three verify | 9.5, 9.2, 9.2 | 479, 463, 465 |

The first version (`baf78b3`) waited a fixed 50 ms for the three. Under overload it gained nothing: with one signature per
operation and 175,000/s offered, 43,000 to 46,000/s settled with it and 37,000 to 44,000/s without. Verification took over
200 ms there, so the timeout always expired and everyone verified everything. The timeout now grows with the matcher's own
verification latency. That overloaded comparison was not repeated afterwards.

Reassigning a silent verifier's chunks to the next matcher was rejected without building it. Matchers can disagree about
who is silent, and each disagreement would cost a timeout. A matcher verifies such a chunk itself, so with two adjacent
matchers dead, each of the others verifies 83% of the chunks instead of 43%.

## Admission

`go test ./internal/admission -run '^$' -bench Batch`: 50,000 envelopes, Zen 5, three alternating runs, in ms. The load
on the machine differed between rows, so compare only within a row.

| Change | Stage | Before | After |
|---|---|---|---|
| Sorted member index instead of a map | `ObserveReveals` | 20.5, 20.3, 23.2 | 9.2, 9.3, 9.7 |
| Keep the matches made during the window, and retract the chunks that the close omits | `BuildInput` | 20.2, 20.5, 23.1 | 0.02 |
| Prefetch keys and candidates | `Admit` | 38.1, 31.1, 40.5 | 26.7, 24.7, 35.6 |
| Hash subtrees of 1,024 leaves instead of one tree per gateway | `Admit` | 26.7, 24.7, 35.6 | 22.6, 23.0, 30.9 |
| Authenticate by chunk and decide by trader range, in parallel | `Admit` | 30.0, 22.0, 23.8 | 13.2, 16.5, 18.1 |

On separate 8-core machines at 1,000,000 operations/s, mean admission time fell from 26 to 12 ms across the last change.

### Off the path to the acknowledgment

Verdicts were computed after finalization, although the proposal fixes their input two syncs earlier. They are now computed during the vote.
`peak` on Zen 3, three alternating runs that also include the [cheaper wake-ups](node-runtime.md#wake-ups) and speculative clearing: the
median wait from finalization to the verdicts went from 8.2-9.4 to 6.3-6.6 ms, and acknowledgment p99 from 266, 259, 255 to 246, 252, 240 ms.
The gain is smaller than the stage, because the last chunks' signature checks arrive late.

With one signature each, the stage still took 27 ms. Nearly half was copying the envelopes into trader order, which only clearing needs,
and a third was SHA-256.

| Option | Outcome |
|---|---|
| Copy the envelopes after the cut is signed | Chosen. The total work is the same |
| Interleave two digests on the SHA unit, without `crypto/sha256`'s set-up | Chosen. A tree node takes 67-73 ns instead of 148-163 on Zen 5 |
| A library for many digests | Those that I knew hash only 64-byte messages, or queue work on channels. None was tried |
| Hash each leaf on arrival, with a predicted verdict and batch | Not built |

`BenchmarkBatch` on one Zen 3 core took 52, 41 and 40 ms before both changes. It now takes 17, 16 and 15 ms before the signature, and 15, 14 and 15 ms after it.

## Small changes without a separate measurement

Chunks of 384 or more envelopes are verified on several goroutines, and the chunk log syncs after 256 KiB instead of 1 MiB.
Between two series on Zen 3 that also differed in other commits, the p99 wait for verification after a cut went from
36-95 to 25-28 ms, and the median chunk sync from 2.7-5.5 to 1.9-2.4 ms.

## Snapshots

All matchers capture the same batch (about 50 ms, in the idle time between clears), and then encode, hash and write it
(about 300 ms). The writes are now spread over a third of the interval, so that they do not slow a whole quorum at once.

The first comparison showed a median p99 of 513 ms before and 484 ms after. The linter then found that the new schedule was
never called, so both sides were the same program. That is the noise of this benchmark: 474 to 569 ms over six runs.
The gain of the schedule itself (`f3dd631`) has not been measured.

## Restart

A restart replays every batch since the last stable snapshot, which is up to about 190 batches. Signature checks are now
stored beside the chunks, so the replay is bound by clearing, about 28 ms a batch at 250,000 operations/s. Killing all
matchers and gateways 12 s into that load gave a settlement gap of 8.3 s before and 4.8 s after. These are single runs on
Zen 5, at different commits and under different background load.
