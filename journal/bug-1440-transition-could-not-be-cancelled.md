# Bug 1440: a transition of the ledger's voters could not be cancelled

U is `max_unsettled_batches`. [Certified voters](ledger-voters.md) has the terms.

**Symptom.** If most of a shard's next voters failed after a batch had named them, they became `current` U batches later anyway, and settlement stopped although the previous voters ran.
With empty disks and their keys they resumed it. Without their keys the network was lost for good: a halted network finalizes no amendment, and a recovery made the configuration in force vote, which was theirs.
That held for two lost keys of any shard, at any time.

## Cancelling

The read quorum needs only that a configuration becomes `current` after U consecutive batches have named it as `next`. It does not need every `next` to become `current`.
So three reports of a marker now decide each step: another configuration restarts the count, `current` cancels the transition, and `next` completes it after U batches. Each batch still has one write quorum.

| Option | Decision |
|---|---|
| Only postpone the last step | No. A starting matcher would need a majority of the dead `next` for as long |
| Continue only while the conditions for a start hold | No. One slow replica of three would cancel every attempt. A ready majority with the whole history suffices |
| Cancel by an amendment | No. It takes effect more than U batches later |

`can-stop` had assumed that `next` never falls, in order to find the latest voters among the statuses. It now compares `current` and then the batch.

## What is inherent

Let S be the first batch whose `current` is the new configuration. Voters that fail after the last message from them that precedes the reports of S look, to every matcher, like voters that fail after the cut of S.
The cut is final, so S has their write quorum. Letting the previous voters settle it too would give it two, and a survey of the new ones could then miss it, which was [bug 790](bug-790-revoked-hosts-fork-restored-matchers.md).
So that state is the loss of a majority of a shard's voters, as at any other time. A crash closes the links at once, and a silent failure after 3 s.

## Recovering from it

`recover plan --ledger-change` puts moves and new keys into the plan before the recovery's amendment. The five operators sign them with the plan.
It needs `--lost everything`, because the lost disks were part of every read quorum. The surviving replica need not have every settled batch, so the matchers' directories are sources too.

## Tests

| Test | State |
|---|---|
| `TestLossOfTheNextVotersCancelsTheirTransition` | Two of three next voters are lost in the transition. Settlement continues, also after a restart of every matcher |
| `TestVotersThatAreLostAtTheirFirstBatchResumeFromEmptyDisks` | They are lost at S. The history checker finds nothing |
| `TestRecoveryReplacesVotersWhoseKeysAreLost` | Their keys are lost too. The plan keeps every settled batch, with new keys and with the previous hosts |
| `TestRecoveryReplacesTheLostKeysOfMostVoters` | The commands, on processes |

The simulator's voter runs also stop the next voters. Their first 100 seeds cancelled 23 transitions.
