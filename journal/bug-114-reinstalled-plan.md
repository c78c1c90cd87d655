# Bug 114: an old plan could be installed again

**Found by** an independent test of the recovery tools. After a second total loss, the first plan was installed again. A batch number settled a second time, without its archived transfer.

**Cause.** `install` compared the plan with nothing but the node's amendments and the existence of a vote log.

**Fix.** Before it writes, `install` refuses on a matcher or an empty ledger node if the stores show a batch from the resume batch on. On both roles it refuses if they hold another result, a complete batch that the plan voids, or another plan's snapshot. A ledger node also refuses if its log has another result, an invalid certificate of a recomputed batch, or settled batches of every shard that the plan voids. A ledger node with data still accepts a late install, which can only remove void records.

**Cost.** A matcher's install reads its stores. A node without stores has no evidence, so a network without an archive still depends on the manual's rule.

**Tests.** `TestInstallRefusesAPlanThatTheNetworkHasRunPast` and `TestInstallRefusesAPlanThatAStoreOrLogContradicts` in `internal/operator/recover`.

**A later case, found by reading.** Install discarded a log that was ahead of the plan without a refusal if it lacked a shard, or was at most `max_unsettled_batches` ahead. The plan now records whether it may lose settled batches, and how far each log that it has read was ahead. Install refuses any other such log. Release 0.4.0 cannot read a plan with these fields. `TestInstallRefusesToDiscardALogThatThePlannerHasNotRead` shows it.

**Without an archive.** A matcher's installation now leaves a receipt in the plan's directory and beside the key, the two things that a second installation needs, and refuses if either has one. That also covers the batches that an archive does not show yet.
The cost: one of the two directories must be writable, and a matcher that loses its disk between the installation and the first start needs its receipts deleted, as the refusal says. `TestPlanIsInstalledOnAMatcherOnce` shows it.

## Why no fix is possible

If both directories come from copies that precede the installation, and there is no archive, every input of the second installation equals that of the first, except the clock.
A ledger node that survives stops the matchers from signing, so this case has lost every disk, and only clients know that the network has run.
A deadline in the plan would help only if the matchers also waited for it before their first vote. That fixes the length of the outage before the operators have signed, so it was rejected.
A deadline for `install` alone would refuse a slow recovery, and still accept a second installation before it.
`TestInstallWithoutAnArchiveOrAReceiptRefusesAPlanThatTheNetworkHasRunPast` is expected to fail.
