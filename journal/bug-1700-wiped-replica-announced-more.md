# Bug 1700: a wiped replica became a witness below a batch that it had announced

**Found by** reading, and then by the [simulator](simulating-voters.md) in seeds 7, 56, 60, 65 and 82 of its first 100 with the fault `unnoticed_wipe`.

**Symptom.** Replica A alone stores batch N and announces it. It loses its disk behind a partition from a gateway, whose link stays open for up to 3 s, or for longer if that gateway is paused.
A restarts, and its siblings B and C confirm N - 1 as the latest batch, so it is a witness again. B then stores N. The gateway counts B and the old announcement, and publishes N.
A plan or a survey from A and C ends at N - 1 and reports no loss.

**Cause.** The proof of the read quorum needs a witness to hold every batch that its key has *announced*. The siblings' confirmation covered only those that had *settled*. The rule that an announcement expires with
its connection hid the difference in every earlier run, because the simulator closed both ends of a link at once.

| Option | Result |
|---|---|
| Wait longer than the link timeout before counting the siblings | Unsafe: a paused gateway reads old messages at any later time |
| Wait until every gateway and matcher has seen the new process | One dead gateway keeps the node from ever being a witness |
| Add `max_unsettled_batches` to the siblings' batch | Chosen. If a read quorum ends at H, no batch above H + U has been cut, so none has been announced. The matchers' bound already had that margin |

**Cost.** A rebuilt node is a witness U batches later, and never while the network is halted. Its siblings are then a read quorum without it, so matchers can start. If a sibling fails within those batches and every matcher restarts, they wait for it or for `kiwara accept-loss`.

**Tests.** `TestRebuiltNodeIsNoWitnessWhileItMayLackABatchThatItAnnounced`, and the former rule as an injected bug. Five tests that expected a witness without any further batch now settle U batches first.
