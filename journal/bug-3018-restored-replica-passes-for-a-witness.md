# Bug 3018: a restored ledger replica passed for a witness

**Found by** an independent audit of 0.6.0.

**Symptom.** A replica that was restored from a backup counted in a starting matcher's read quorum. Restored matchers, two restored replicas and a slow third could therefore settle old batch numbers again, as could [a restore of every node](bug-922-total-loss-restarts-from-genesis.md).

**Cause.** A start doubted only logs that were empty or unreadable. The contents of a backup are those of a node that has stopped then, but the files' metadata is not.

**Fix.** The data directory of a matcher or ledger node has a file that holds its own birth time, which no program can set. If the two differ at a start, a ledger node records that it is unconfirmed, and a matcher distrusts its vote log.
Both then follow the rules of an empty disk. The file is created anew at each start and every 10 s, but on a copy only once the node is ready. `accept-loss` and `recover install` delete it, and so does an operator who moves a stopped network.

| Option | Outcome |
|---|---|
| The inode number | Rejected. A copy can get the number that the deleted original has freed, and some network and FUSE file systems assign new ones at each mount |
| The change time | Rejected. `chown -R`, which container platforms run on volumes, changes it |
| One file for the directory's life | Rejected. `cp` over the directory keeps the file's inode, and `rsync` skips an unchanged file |
| A command for moves | Rejected. A missing file must count as an original anyway, for directories of 0.6.0 |

**Wrong guess.** That a truncated record would not parse. `Sscanf` takes the end of the input for a newline, so a torn write could have stopped a network after a power loss. The record now ends with a unit.

**Checked on processes, on ext4.** An upgrade from 0.6.0, SIGKILL, `chown -R` and a rename trigger nothing. A restore of every node by `cp -a`, by `cp -a` over the directories or by `tar` settles no batch, also at a second start.
A move, the procedure after a forgotten step, and a recovery from such copies resume. A file's birth time survived a remount of ext4 and of overlayfs. `rsync`, other file systems and container runtimes were not run.

**Cost.** One small unsynced file every 10 s. Copying the directories of more than two matchers, or of most replicas of a shard, at once stops the network unless that file is deleted from the copies.

**Still open.** These restores look like a restart, and [nothing on the node can tell them apart](bug-922-total-loss-restarts-from-genesis.md#why-backups-of-every-node-are-inherent): a disk image or a file-system snapshot,
a backup that 0.6.0 or `kiwara init` left, and any copy where there are no birth times. So does one that omits the file, or overwrites it within the 10 s in which it was saved.
Waiting for every voter instead of 2 s would cover a slow third replica, but one dead ledger node would then block each restart of the matchers.
`accept-loss` remains an operator's statement that the lost batches do not matter. It no longer suffices for a fork if the matchers' files were copied, because they abstain.

**Tests.** `TestCopiedDirectoriesCountOnlyOnceTheyHaveCaughtUp`, `TestCopiedVoteLogsCountAsLost`, `TestReplicasThatWereRestoredByAFileCopyAreNoWitnesses` and `birth_time_test.go`.
`TestReplicasThatWereRestoredFromDiskImagesAreNoWitnesses` is expected to fail. The test cluster's `Rollback` deletes the file, so that its users still test the harder case of an image.
