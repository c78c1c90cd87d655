# Bug 104: an empty mount point passed for a store

**Found by** an independent test of the operator's tools.

**Symptom.** With the volumes unmounted, ledger nodes filled the mount points and pruned, matchers counted their inputs as archived, and a plan restored an old backup.

**Cause.** A directory store checked only that its root exists.

**Fix.** The first node to use a directory puts a marker with a random name into `identity/`. Each node records the marker in its data directory, and checks it before and after every access. Without it, the store is unreachable.
`audit`, `recover plan` and `recover install` refuse a directory that has no subdirectory for the network. Existing stores get their marker at the first access.

**Wrong guess.** The network's subdirectory is not enough for nodes: one wiped node would create it under the mount point, and convince the others.

**Cost.** Two `stat` calls per access. Replacing a store at the same path, or recovering into an empty one, takes creating the file or directory that the refusal names.

**After the upgrade.** An independent test of this fix started nodes with data of 0.4.0, and so without records, while the volumes were unmounted. They marked the mount points, pruned into them, and then refused the real stores.
A node now stores which stores it had at its first start on earlier data, and uses those only once they hold the network's subdirectory. A matcher without a spool has never archived, so it still starts a new store, which the ledger nodes then accept.
Requiring the history from batch 1 before pruning would not have helped: the nodes had not pruned yet, and uploaded all of it. The cost: a store that is added to an archiving network in that same start needs the directory that the refusal names.
`TestUpgradedNodeRefusesAMountPointAtItsFirstStart` shows it, and the reproduction on real processes passes.

**Not covered by that fix.** A node with an empty data directory cannot tell a mount point from a new store. It writes there, and reports the store once the volume is mounted. A plan would accept a mount point that such a node has written to, and so would a node at its first start after the upgrade. Only the other nodes know better, and they exchange no markers.

**Tests.** `identity_test.go` in `internal/platform/objectstore`. The three reproductions on real processes pass.

**Empty data directories.** A node that starts empty now creates a store only if the network is as young as the node: when it first is ready, its batch is at most its uptime in batch intervals, plus `max_unsettled_batches` and two.
It then creates the markers at once, for the nodes that start late. Any other node waits for the network's subdirectory, also after a restart, and so does one that `recover install` has filled. No message is added, so this works among nodes of 0.4.0.

**Edited paths.** A node that has a record of a path which is no longer configured creates no store, because an unknown path may be that store. The cost: from then on, a new directory needs one `mkdir`, which the refusal names.
`TestNodeWithAnEmptyDataDirectoryRefusesAMountPoint` and `TestEditedPathOfAStoreIsNoNewStore` show both, with `TestNodeTellsANewNetworkFromOneThatItJoins` in `internal/daemon`.

## Why no fix seemed possible

A volume that nobody has written to and its mount point are both empty directories, at a first start and when a store is added. Only a new step for the operator could tell them apart on every node.
Release 0.4.0 documents both procedures without such a step, and they must keep working, so a node has to accept that empty directory.
A mount table is no evidence: a plain directory is a valid store, and a volume that is mounted by hand or into a container appears in none beforehand.
What a node has written stays under the mount point, and the node reports the store as soon as the volume hides its marker. Pruning also needs a copy in every other store.

Nodes that exchanged markers could at least notice that they disagree.

## An operator's command creates the store

The argument above holds only while the procedures of 0.4.0 must stay. One more step costs less than a store on the wrong disk.

**Fix.** `kiwara archive init` creates the network's subdirectory and the marker. Nodes and tools need that subdirectory before and after every access, and a write creates directories only below it, so an unmount between the check and the write creates nothing either.

**Deleted.** Every guess of whether a store may be new: the network's age from uptime, the inherited paths, edited paths, a matcher's spool as evidence, and the markers that nodes created.

**Kept.** The node's record of the marker. The subdirectory alone would do for new networks, but nodes up to 0.5.0 may have left one under a mount point, and so does an `archive init` on an unmounted volume.

**Rejected.** A marker with a fixed name, which would make a replacement at the same path one step without `--marker`. A mount point that had been initialized by mistake would then pass for the store for ever.

**Earlier stores.** They have the subdirectory, and need no step. A store of 0.4.0 has no marker until `archive init` adds one.

**Tests.** `TestNoNodeOrReaderCreatesAStore` replaces the expected failure, and `TestNewNetworkWaitsUntilAnOperatorCreatesItsStore` runs the procedure on processes. The tests of the deleted guesses went with them.
