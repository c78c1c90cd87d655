# Fewer phases and better weights in clearing

## Problem

With 50 ms batches a phase of clearing lasts 0.1 to 7 ms. Each one wakes its workers, and ends only when the last has finished, so a short phase costs more than its work, above all on a host with steal time ([worker-pool.md](worker-pool.md)).
From its cut to its result, a batch of 100,000 operations passed 19 parallel loops, of which nine were in clearing.

## Method

Wall times on a shared machine differ by more than these gains. So each loop ran on one thread, which recorded the CPU time of each task, and the tasks were then assigned in order to five or eight ideal workers.
The *span* is the resulting time, without wake-ups. All spans are from Zen 5, for `peak` with 12,500 operations on five workers, and with 100,000 on eight. They are scaled to equal work, because the host's speed drifted by 15%.
CPU time was compared by running both versions of `BenchmarkMatcher` on one CPU at the same time. Every version gave the same state digest.

## Changes

| Change | Cause | Span before and after, ms: 12,500; 100,000 |
|---|---|---|
| The worker that prepares a heavy trader's last part applies its operations, while the others go on to the light tasks | Preparation was a phase of its own, with one task or four: its parts had eight groups, and one envelope of a market maker fills a group | Steps 1 and 2: 2.36 to 2.05; 7.0 to 6.3 |
| An auction weighs ten book changes more, and an envelope three operations more | A task of quiet books took up to four times as long as the hottest book, which weighed more | Steps 1 and 2: 2.05 to 1.70; 6.3 to 6.15 |
| A task commits as soon as it has posted a final batch | The hot trader's posting was longer than a worker's share of that phase | Posting and commit: 0.72 to 0.57; 2.2 to 1.7. CPU time fell by 1.1 to 1.4% in four pairs of four |
| A loop gets a worker per half millisecond of work | Hashing and combining a share vector took 0.2 ms, and woke seven threads each | Not measured by itself. Five loops of opening now run on one thread up to 32,768 envelopes |

In all, the span of clearing fell from about 4.7 to 3.8 ms for 12,500 operations, and from 12.4 to 11 for 100,000. Perfectly divided work would take 2.9 and 9.4.
The rest is serial planning and routing (about 0.8 and 1.5 ms).

## Failed or not built

| Idea | Outcome |
|---|---|
| One phase for the slices and the commit (edf097d4) | No measurable gain on an idle machine: 21.0 against 20.4 ms. It also lacks the cache locality of the change above |
| Hash the slices while the next batch starts | Not built. It shortens the serial chain by 7% for a matcher that is behind, and adds a phase for all others |
| Sign the result before the commit | It would undo the fix of [bug 131](bug-131-late-reservation-check.md) |
