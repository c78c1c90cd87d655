# Bug 964: a partly installed log counted as a witness

**Found by** reading, in an independent test of the recovery tools. A unit test shows the missing file. No fork was reproduced.

**Cause.** A start records an empty log as unconfirmed. After `--lost ledger`, `install` filled an empty log up to the archive's end, and left the rest to a sibling.
That log was not empty, so the node could end the survey of restored matchers without the batches that it had helped to settle.

**Fix.** `install` writes `witness/unconfirmed` before it fills empty logs, unless the key is unused, and removes it once they reach the plan's last batch.
A plan with a snapshot is unchanged, because its amendment names the last settled batch.

**Cost.** As after an empty disk, starting matchers do not count such a node until its siblings or running matchers confirm the latest batch.

**Test.** `TestPartialInstallationOnAnEmptyNodeIsUnconfirmed`.

## With certified voters

Two empty replicas no longer confirm each other, so after a recovery from one surviving replica the matchers waited for `kiwara accept-loss`, although the plan had established the last settled batch.
`install` now writes that batch into `witness/unconfirmed`, and the node is a witness once it has fetched it. `TestNetworkResumesFromOneSurvivingReplica` fails without that.
