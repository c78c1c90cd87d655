# Bug 790: revoked hosts that still settled let restored matchers fork

**Found by** an independent test of shard moves.

**Symptom.** Two hosts were replaced and revoked, their successors were late, and the third replica lagged. Restored matchers started with it and the new hosts, ran on from the backup, and lost a confirmed transfer.

**Cause.** A revoked host settles until a batch has settled without it. The survey, the takeover and the witness rule all disregarded it from the revocation's effective batch.

**Fix.** Each part only adds a wait.

1. The survey awaits a revoked host while it is part of a majority of possible settlers that has sent no certificate.
2. A revocation stands in for a fence only while f + 1 matchers confirm the joining host, and a majority of the new hosts is ready.
3. A node that started empty or with read errors disregards a revoked host only in placements that a sibling reports as taken over.
4. Such a node writes no fence until it is confirmed. The test of part 3 showed this twin without any revocation: the fences of a rebuilt host and a lagging one completed the takeover.

**Wrong guess.** Part 1 first counted an empty disk as an answer, and the survey then ended before the rebuilt host had a batch.

**Cost.** If a majority of the old hosts is dead, and every matcher restarts before the takeover, the revocation no longer ends the wait: that state looks the same as the fork's. Start one of them, or run a recovery.
The same holds, by reading, if every added host of a shard loses its disk and the matchers restart.

**Limits,** by reading. A ledger node's readiness by its siblings still disregards revoked hosts; no survey depends on that alone. Part 2 infers from one shard's ready majority that the revoked hosts have stopped settling.
If they are cut off from the new hosts, so that they write no fence, and another shard still needs them, they settle on after the takeover.

**Tests.** `TestSurveyAwaitsRevokedHostsThatStillSettle` and `TestRebuiltOldHostDoesNotHideWhatAnUnfinishedMoveSettled`.
`TestRevocationOfDeadOldHostsCompletesATakeover` and `TestRebuiltNodeDisregardsRevokedHostsAfterTheTakeover` show that a revocation still ends the waits.

## The two limits

**Readiness** by siblings now uses the witnesses' rule: a silent host counts, revoked or not, until its placement was taken over (`TestNodeIsNotReadyWhileSilentRevokedHostsMaySettle`).

**Hosts that are cut off.** A matcher that has seen a takeover tells each unfenced old host, which fences on the word of f + 1. The notice extends a message that 0.4.0 knows, and costs an unfenced host one per matcher and five batch intervals.
`TestRevokedHostsThatAreCutOffFenceOnTheMatchersNotices` shows it.

### Attempt that failed

A joining host first waited until every shard could settle without the revoked hosts. But ledger nodes without a common shard have no link, so that wait might never end.

### Still open

Until the notices arrive, the revoked hosts can settle a batch for a gateway that has not heard of the takeover. A joining host cannot wait for their fences, because it cannot tell them from dead hosts, whose revocation must end the wait.
Gateways would have to learn from the matchers which placement counts for each batch, which was not attempted. `TestRevokedHostsSettleNothingBeforeTheNoticesArrive` drops the notices, and is expected to fail.

### Second attempt that failed

A revoked host announced no batch after its revocation's effective one, like a replaced key. That made `TestRevokedHostsSettleNothingBeforeTheNoticesArrive` pass, but brought back the halt of [bug 201](bug-201-revocation-applies-early.md).
On processes, with two hosts revoked before their successors had started, settlement stopped at that batch, and without the change it went on. A halted network finalizes no amendment, so if the successors never start, it cannot move the shards back.
That takes one operator's mistake, whereas the fork takes a partition, a failure of the successors before the notices arrive, and a restore of the matchers. The change was withdrawn.

No rule on the ledger nodes alone avoids both: a revoked host cannot tell late successors from ones that are cut off and have taken over. The matchers would have to decide the takeover in a block, which changes which blocks are valid.

## Fixed by certified voters

The matchers now [decide the change in their cuts](ledger-voters.md), and each result names its one write quorum. A former voter's announcement counts for no later batch, whatever a gateway has missed. Fences, notices and the tests named above are deleted.
`TestFormerVotersSettleNothingForANodeThatLacksTheAmendment` covers the open rest, and `TestRestoredMatchersDoNotForkPastRevokedHostsThatStillVote` the first symptom, on processes.
