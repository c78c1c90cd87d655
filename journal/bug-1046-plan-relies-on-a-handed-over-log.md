# Bug 1046: a plan relied on a handed-over log

**Found by** an independent test of the recovery tools. A removed host had handed over, and the current hosts lost their disks before those batches were archived.
The plan read the removed host's directory, and every installation succeeded. The ledger then stalled with `no connected node supplies batch 1`.

**Cause.** The plan omitted every batch that some log had, and left it to the running nodes to fetch. A node never opens a log that it has handed over.

**Fix.** The plan holds each such batch, with its original certificate, unless the archive has it or every shard's slice is on a node that still hosts that shard.
It also holds a logged batch whose archived copy is unreadable and that an installation would read.

**Cost.** Such a plan is larger: without an archive, it holds the whole history of the handed-over log.

**Test.** `TestPlanHoldsTheBatchesOfAHandedOverLog`. The reproduction on real processes ran with a lead of 130 batches for the move, because 50 ran out on a loaded machine.
