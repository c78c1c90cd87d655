# Bug 1463: three stale matchers made a wiped ledger node a witness

**Found by** the [simulator](simulating-voters.md), in seeds 30243, 30267 and 30447, once its partitions cut off f + 1 matchers instead of f.

**Symptom.** Two lying matchers, a correct one and a replica were cut off at batch 12. Another replica helped to settle batch 21, lost its disk, and restarted on their side.
It became a witness at batch 12. A starting matcher's survey then ended there, and a plan from those two disks dropped nine settled batches while it reported no loss.

**Cause.** The certificates of f + 1 matchers confirmed the latest batch. One of them is correct, but a correct matcher need not be current. The model of the design lets only witnesses confirm a node.

**Twins.** Five correct matchers can all lack the certificate of a batch that they have signed and that has settled. Restored matchers whose survey was complete sent the old certificates of their replay.

**Options.**

| Confirmation | Result |
|---|---|
| Only a read quorum of the siblings | Safe, but with one dead sibling the node never becomes a witness, and no matcher can restart |
| The certificates of 2f + 1 matchers | They include a correct signer of each settled batch, but not its certificate |
| Those, and `max_unsettled_batches` more batches | Chosen, beside the read quorum. A matcher sends no certificate that is further than that behind its own results or its survey |

**Wrong guess.** A node with read errors announces nothing until it is a witness. With a dead sibling, the further batches would then never be cut. It therefore announces after the former confirmation, as no witness, and keeps the record of its read errors until it is one.

**Cost.** With a dead sibling, a rebuilt node becomes a witness `max_unsettled_batches` later. If every matcher restarts in between, they wait for that sibling or for `kiwara accept-loss`. With both siblings running, nothing changes.

**The same rule elsewhere.** `settlementBound` holds the lowest proven bound, and has three users.

| User | Before | Now |
|---|---|---|
| A witness | See above | A read quorum of the siblings, or the matchers' bound |
| A new host of a move that 0.5.0 left unfinished | It announced batch 8 on the word of three stale matchers, although batch 12 had settled | The same, or a majority of the previous hosts |
| `can-stop --wipe` for a silent node | Three ready matchers, or one sibling in contact with three | Every replica of the read quorum has reached the matchers' bound since its start |

`can-stop` cannot use the siblings' half of the rule: it requires a read quorum anyway, and this check exists for siblings that were restored from backups. One confirmed sibling is not enough, because the other may have been restored later.
After a sibling's start, such a wipe thus waits for `max_unsettled_batches`. Matchers' statuses no longer confirm anything.

A node normally hears from at most four matchers, so it polls for the bound. A poll at each tick failed `TestNormalPathNeedsNoFetch` on a new network, whose matchers have no certificate when the links open. So did one every 5 s, because that test lasts 6 s. It now polls every 10 s until it has the bound, which is once or twice on a healthy new network.

**Not changed.** Readiness still takes the word of f + 1 matchers. A read quorum counts only witnesses.

**Tests.** `TestLaggingMatchersDoNotConfirmARebuiltNode`, `TestRestoredMatchersDoNotConfirmARebuiltNode` and `TestRebuiltNodeWithADeadSiblingIsAWitnessAfterMaxUnsettledBatches`.
For the other users: `TestLaggingMatchersDoNotConfirmANewHostOfRelease050`, `TestStatusIsConfirmedOnlyBeyondTheBoundOfAQuorumOfMatchers` and `TestWipeNeedsTheHighestBatchThatAnyNodeKnows`.
