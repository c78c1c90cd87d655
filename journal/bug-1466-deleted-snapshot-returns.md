# Bug 1466: the planner cannot replay a matcher's directory from a deleted snapshot

**Found by** the [simulator](simulating-voters.md): `simulate seeds --first 1051 -- -run=TestDisasterSeedsWithVoterChanges`, about 1 in 50 seeds with a lost ledger. It needs no change of the voters.

**Symptom.** After a power loss, the replays of five of seven matchers end at batch 9, although they had closed batch 35. `--lost ledger` then counts two current vote logs, and refuses. No data is lost.

**Cause.** A matcher prunes three logs and removes its older snapshots, on four queues and in four directories. An offline replay started at the oldest snapshot, which the logs no longer follow once a power loss has restored it.
A kill between storing a downloaded snapshot and removing the earlier ones leaves the same state.

## Options

| Option | Outcome |
|---|---|
| Sync in `Snapshots.RemoveIf` | The seed passes, but a window remains between the pruning and the removal |
| Remove the snapshots durably, and then prune | Not built. It covers neither a download, nor the directories of earlier releases, nor a reader beside a running matcher |
| Start at the oldest snapshot that the vote log follows | Not built. A vote segment outlasts many chunk segments, so the replay would still stop at a pruned chunk or key |
| Start at the oldest snapshot from which the logs hold every block, chunk and key up to the newest | Chosen. It also skips a certificate whose content is deleted |

The cost: an audit no longer reports an input that is missing before the newest certified snapshot, unless its log is damaged too. It prints the batches that it has recomputed.

## The same fault in the logs

The simulated disk kept a prefix of each directory's unsynced changes, as a journaling file system does. POSIX promises no order, so it now keeps any subset in which the changes of each name stay in order.
Under that model three removals could leave a gap between segments, which reads as damage: an audit finding, a vote log that the planner does not count, or a FIX journal that is refused.

| Removal | Fix |
|---|---|
| `Log.Prune` | It first renames the last obsolete segment to a spare and syncs. A reader skips every segment before a spare's number. A sync per segment would stall the chunk log for dozens of syncs, and a marker file cannot be created on a full disk |
| `Log.Truncate`, `RemoveSegmentsBefore` | A sync after each segment. Neither is on the path of a batch |

The ledger's history writes its floor before it deletes, its snapshots and the archive's spool are read one file at a time, and the master keys are in files that are replaced whole. Those needed no change.

**Tests.** `TestReplaySkipsASnapshotThatTheLogsDoNotFollow` in `internal/matcher`, and `TestPowerLossDuringARemovalLeavesNoGap` in `internal/platform/storage`, each of which fails without its fix.
Seeds 1000 to 1299 of `TestDisasterSeedsWithVoterChanges` and 1000 to 1099 of `TestDisasterSeeds` pass.
