# Bug 107: matchers that were restored together forked the network

**Found by** an independent test of the operator's tools.

**Symptom.** Restored matchers signed a second result for settled batches in two cases: (a) a move was pending, and its stale new hosts answered before the old ones; (b) one replica lagged, one had lost its disk, and the current one was paused for 8 s.

**Cause.** Any two announcing hosts of a shard settled a batch, and any two answers completed a starting matcher's survey, so the two pairs need not intersect. [ledger-growth.md](ledger-growth.md) accepted that by a wrong argument. An empty disk also counted as an answer.

**Fix.**

1. A batch settles on a majority of one placement. A placement counts from its effective batch, and until the next has taken over: a majority of that one's hosts, with an added one, holds its first batch.
2. The survey needs a majority of witnesses in every placement that counts. One whose first batch is more than `max_unsettled_batches` above the highest announced batch cannot have settled anything.
3. An empty disk is a witness only while no node knows of any batch. A ledger node that started empty withholds its certificate until f + 1 matchers or a majority of siblings in each placement have sent theirs.

`can-stop` needs a majority of the placement in force (`TestStopDuringAMoveNeedsAMajorityOfThePlacementInForce`).

**Wrong guesses.** Part 3 at the matcher alone did not fix (b): the empty node had copied its lagging sibling before the matchers asked.
Waiting for all but one of the hosts of every placement would block each restart after two nodes had been removed, or while a pending move's hosts do not run.
Letting only the new placement settle from its effective batch would halt a network whose new hosts are late. Mixed pairs of one old and one new host cannot stay, because then a removed host and one dead replica would block a start.

**An independent attempt to break it** found three faults, which are fixed.

- The waiting processes of scheduled ledger keys answered the survey with their empty disks, in place of the nodes in force, and restored matchers forked. Such a process now announces nothing (`TestProcessWithAPendingKeyDoesNotAnswerForItsNode`).
- Part 3 first needed every sibling, so new hosts that were first started in a restart of every node waited for a dead old host (`TestNewHostsBecomeWitnessesWithOneDeadOldHost`).
- `can-stop` counted the old placement after the matchers had stopped counting it, because the new host that had taken over was down. It cannot know that, so it now counts only the placement in force.

**Cost.** Settlement during a move tolerates one failed host per placement, as it does otherwise, instead of all but two of up to six. Matchers that restart after the effective batch wait for a majority of the new hosts.
After a stop of every node, one lost disk together with one dead replica of the same shard blocks the matchers until that replica returns.

**Limits.** A rebuilt node that restarts before it has been confirmed counts as a witness, like a restored backup. The takeover of part 1 caused bugs 723 and [724](bug-724-restarted-gateway-goes-back-during-move.md), whose fix replaces it.
Matchers and gateways of 0.4.0 still settle on any two hosts.

**Tests.** `TestSurveyWaitsForAWitnessOfEverySettledBatch`, `TestNodeThatWasRebuiltFromALaggingSiblingIsNoWitness` and `TestMajorityOfOnePlacementSettlesUntilTheNextHasTakenOver`.

## The rebuilt node's restart

A node took any non-empty log for its own, so a restart turned a copy of a lagging sibling into a witness. The [model test](witness-model.md) reproduced it.

**Fix.** A start with empty logs writes `witness/unconfirmed`, which stays until the logs hold a confirmed batch or a recovery plan is installed. The planner had the same fault, and now draws no conclusion from the end of such a log.

**Cost.** With a lost disk and a dead replica, a second restart no longer ends the matchers' wait. It had done so only through this bug.

**Tests.** `TestRestartDoesNotMakeARebuiltNodeAWitness` and `TestUnconfirmedLogDoesNotRuleOutALaterBatch`.
