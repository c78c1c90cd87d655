# Bug 1466: the planner cannot replay a matcher's directory from a deleted snapshot

**Found by** the [simulator](simulating-voters.md): `simulate seeds --first 1051 -- -run=TestDisasterSeedsWithVoterChanges`, about 1 in 50 seeds with a lost ledger. It is open, and needs no change of the voters.

**Symptom.** After a power loss, the replays of five of seven matchers end at batch 9, although they had closed batch 35. `--lost ledger` then counts two current vote logs, and refuses. No data is lost.

**Cause,** by reading. A matcher prunes its logs and then removes the older snapshots, without a sync of their directory. An offline replay starts at the oldest snapshot, which the logs no longer follow once the power loss has restored it.

**Attempt.** With a sync in `Snapshots.RemoveIf` the seed passes, but a window remains between the pruning and the removal. It was not kept.
`replay.OpenDirectory` should start at the oldest snapshot that the vote log follows.
