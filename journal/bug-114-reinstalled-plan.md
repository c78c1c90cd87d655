# Bug 114: an old plan could be installed again

**Found by** an independent test of the recovery tools. After a second total loss, the first plan was installed again. A batch number settled a second time, without its archived transfer.

**Cause.** `install` compared the plan with nothing but the node's amendments and the existence of a vote log.

**Fix.** Before it writes, `install` refuses on a matcher or an empty ledger node if the stores show a batch from the resume batch on. On both roles it refuses if they hold another result, a complete batch that the plan voids, or another plan's snapshot. A ledger node also refuses if its log has another result, an invalid certificate of a recomputed batch, or settled batches of every shard that the plan voids. A ledger node with data still accepts a late install, which can only remove void records.

**Cost.** A matcher's install reads its stores. A node without stores has no evidence, so a network without an archive still depends on the manual's rule.

**Tests.** `TestInstallRefusesAPlanThatTheNetworkHasRunPast` and `TestInstallRefusesAPlanThatAStoreOrLogContradicts` in `internal/operator/recover`.

**A later case, found by reading.** Install discarded a log that was ahead of the plan without a refusal if it lacked a shard, or was at most `max_unsettled_batches` ahead. The plan now records whether it may lose settled batches, and how far each log that it has read was ahead. Install refuses any other such log. Release 0.4.0 cannot read a plan with these fields. `TestInstallRefusesToDiscardALogThatThePlannerHasNotRead` shows it.

**Without an archive.** A matcher's installation now leaves a receipt in the plan's directory and beside the key, the two things that a second installation needs, and refuses if either has one. That also covers the batches that an archive does not show yet.
The cost: one of the two directories must be writable, and a matcher that loses its disk between the installation and the first start needs its receipts deleted, as the refusal says. `TestPlanIsInstalledOnAMatcherOnce` shows it.

## Why the rest is inherent

Let execution A be: the plan is signed, the plan's and the keys' directories are copied at time t, the plan is installed, the network settles batch R, every disk is lost, and the copies are restored.
Let execution B be: the plan is signed, and nothing happens from t on. Neither has an archive. A surviving ledger node or matcher would stop the new matchers from signing, so none survives in A.
At any later time, every file and message that a node or an operator's command can read is the same in both, and so is the clock. `install` therefore decides the same in both. It must refuse in A.
So it must refuse in B too, from the earliest time at which A can have settled R. Certified voters, witness files and operator-created vote logs do not change that, because all of them are on the lost disks.

That leaves one family of fixes: a plan expires at a time D, and no matcher votes before D. It was rejected for two reasons.

- It makes every recovery last until D, which is fixed before the operators have signed, and a recovery that misses D starts again. A deadline for `install` alone still accepts a second installation before it.
- It does not remove the second result. Copies that are taken just after the installation need no `install`, and starting them is [bug 922](bug-922-total-loss-restarts-from-genesis.md): a restart from them cannot be told from a first start, at any time.

Only a client has state outside those disks. One that has seen batch R stops with `BATCH_LOST` when R is cut again, because the cut's time differs.
`TestInstallWithoutAnArchiveOrAReceiptRefusesAPlanThatTheNetworkHasRunPast` is expected to fail.
