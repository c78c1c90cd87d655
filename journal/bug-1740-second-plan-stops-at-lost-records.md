# Bug 1740: a plan cannot pass the records that an earlier one lost

**Symptom.** A network without an archive recovers with `MISSING: the records of batches 50 to 60`, and settles up to batch 236. Then the matchers lose their disks.
`recover plan --lost matchers` refuses: its sources "end at batch 49". `--lost everything`, which the error suggests, would void every batch from 50, although all ledger nodes hold 61 to 236.
In another run, a second `--lost ledger` plan reported batches 51 to 240 as lost where only 51 to 60 were. Both were found on real processes, in the first test of operations after the fix of [1502](bug-1502-plan-ignores-matchers-snapshots.md).

**Cause.** Without an archive the planner rebuilds the matchers' state from batch 1. Only a matcher's snapshot carries that state over a gap, and the matchers delete the one of batch 60 two snapshots later.
With an archive the planner starts from the newest archived snapshot, so the case could not occur before 1502 was fixed.

| Option | Outcome |
|---|---|
| Rebuild the matchers' state from a ledger snapshot | Not built. It lacks what only the matchers keep, and covers one node's shards |
| `install` stores the snapshot on every ledger node, and the planner reads it there | Chosen. It needs no step from the operator |
| `--earlier-plan` reads it from the first plan's directory | Also chosen, for a network whose ledger nodes have all been replaced or wiped since. The planner names the flag when a log continues after the gap |
| Ledger nodes copy the snapshot to their siblings | Not built. It adds a transfer protocol for a case that one kept directory covers |

**Test.** `TestLaterPlanPassesTheRecordsThatAnEarlierOneLost` builds each kind of plan after such a recovery, and runs the network from the last.

## What else was run after a permanent gap

On real processes with kills, pauses and partitions, with each client's settlements compared to the history outside the gap: shard moves, replacements of ledger keys, a lost host, wipes of ledger nodes and matchers, and a restart of every node. None lost a record.
A read across the gap fails, and omits nothing silently. `can-stop --wipe` approves a running node, and refuses a silent one for good, as the manual says.
`kiwara audit` of data directories reports the gap and reads nothing after it. A replacement key is unready while a sibling is down, because that one might have the lost batches. Both are a [known issue](../README.md#known-issues) (1741).
