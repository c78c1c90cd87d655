# Bug 1230: a scheduled amendment blocked every other

## Cause

A block carried an amendment as soon as it was submitted, up to 30 days ahead. It was then final, and the next needed a later effective batch.
So one planned change delayed the replacement of a stolen key until its own batch.

## Options

| Option | Decision |
|---|---|
| A kind of amendment that withdraws a finalized one | No. Nodes and clients apply a pending amendment at once: they dial its hosts, accept its keys and copy its shards. Released clients could not take one back |
| Let a later sequence number have an earlier batch | No. Released clients refuse that order, and each change is validated against its predecessor's period |
| Refuse an amendment that is more than five minutes ahead | No. Five operators would have to be awake for every planned change |
| Hold it outside consensus until shortly before its batch | Chosen. Clients see nothing new, and a cancellation is an amendment that sets `batch_interval_ms` to its value |

## Decisions

- **The window is a condition of a block's validity,** from rules 5. Every node has the five signatures, so a faulty leader could otherwise finalize the amendment early. Earlier rules have finalized distant amendments, whose blocks must stay valid.
- **A node holds up to eight, and evicts none.** The first design kept only the earliest. But a node that has just started does not know the current batch, so a faulty peer could replay an expired amendment to each such node and displace the valid one.
- **The stored file and each message name the predecessor's digest.** A recovery takes the sequence number of an amendment that it has lost, so the successor of the lost one would otherwise follow the recovery by itself.
- **Only the next sequence number can be scheduled.** An amendment does not sign its predecessor, so a queued successor would survive the cancellation of the change that it relies on. Release 0.5.0 could queue several distant changes; now each is signed after the previous one is confirmed.
- **New hosts do not copy before the confirmation,** although the first design allowed it. Their peers would need links to keys that may never become members. An effective batch only permits a move, which completes when the new hosts are ready, so the cost is a later completion.
  A network that wants a longer lead sets `amendment_window_ms` in its genesis. The simulator uses that parameter too.

## Tests

| Test | Shows |
|---|---|
| `governance/scheduled_test.go` | Entry at the stated batch after lost messages and a restart of every node; voiding, also for an absent matcher; the validity of blocks |
| `TestScheduledAmendmentIsCancelledOvertakenAndConfirmed` | The commands on real processes |
| The simulator's amended runs and `--voters` | 40% of the submissions are scheduled. Half of those are a distant amendment that must never take effect |

The tests whose confirmed amendments stay pending for thousands of batches now set a window of a day or two, and are otherwise unchanged.
