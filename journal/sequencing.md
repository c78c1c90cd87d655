# Reports, markers and chunk availability

## Problem

Batch membership must follow from five signed reports, with two liars among the signers, gateways that die in the middle
of a broadcast, and bounded memory. The first design bound each report to a consensus view and listed bare chunk digests.

## References instead of digests

With bare digests, a voter cannot tell an invented digest from one that an earlier marker consumed, or apply the chain
and capacity rules, until it holds every listed chunk.

| Option | Bytes per chunk | Outcome |
|---|---|---|
| Digest | 32 | Membership depends on fetched data and on a history of consumed digests |
| One chain tip per gateway | 0 | A liar's tip may have no fetchable ancestors, so the marker alone does not define membership |
| Position, size and digest; the position is omitted after a predecessor | 34 to 36 | Chosen |

`sequencer.State.Apply` is then a pure function of the markers, and validation, execution and audit all call it.

## Reports are not bound to a view

Binding makes each view change cost one more round of reports, and lets a view change split the reports for one cut.
None of the promises needs it: any five reports contain three correct ones, whenever they were signed. A matcher signs
a fresh report every retry interval instead, which also replaces a report that lists chunks lost in a crash. The cost is
that two different reports are not evidence of a fault. They could not have been anyway without a sync before each report.

## Timer phase

Restarting every timer at the f + 1st report would add the network delay to each interval, 15 to 40 ms between distant
sites. Timers therefore run at a fixed rate and are corrected only when late, or more than a quarter interval early.
With simulated one-way delays of 16 to 40 ms, 20 batches take 4 s within 3%.

## Two logs

Chunks and votes have separate logs, so a vote's sync writes a few KiB (p50 0.9 ms against 1.9 ms for chunks at 50,000
operations/s), and a flipped bit in the bulk data loses no vote. Syncing both in parallel would save one sync per cut,
but it is unsafe: after a crash, a logged vote is sent again although its chunks may not have reached the disk.
The chunk sync starts with the report instead, and overlaps the proposal.

## Mistakes

| Mistake | Found by | Fix |
|---|---|---|
| Reports were dropped at finalization, about 6 ms after they arrived, and the fetcher scans every 10 ms. A chunk that one matcher held was never fetched. | `TestChunkThatReachedOneMatcherIsIncluded` | Keep the reports of the last finalized cut |
| A leader used only reports whose chunks it held. A forking gateway could fill a peer's quota with chunks that the peer then stopped listing, until no report was usable. | Review | A cut may use any reports, since f + 1 listings imply a correct holder. A close report lists chunks in a set that only grows. |
| A snapshot download reassigned a timed-out part to whichever peer offered first, which was the same liar each time. | `TestDownloadedSnapshotRemembersEarlierEnvelopes` | Every idle peer is asked for the missing parts |
| A snapshot's certificate was taken as proof that it was stable. A liar could make restarted matchers skip results that a stalled shard still needed. | Review | Download only at or below the matcher's own watermark |

## More than f lost vote logs

A matcher that lost its vote log abstains until a new view is finalized, so three such losses halt the network for good.
Resuming automatically after a timeout would turn a partition plus one wiped disk into an extra fault. The decision is
left to an operator, with `trust_vote_log`.
