# Bug 1232: ordinary permissions stopped a node

| Case | Cause | Fix |
|---|---|---|
| A key from systemd's `LoadCredential` | An ACL's mask shows as the group's bits, so the mode was 0440 | A process that is not root accepts the group's read bit on a key that root owns. PostgreSQL has the same rule, and it also covers a Kubernetes secret with `fsGroup`. Parsing the ACL would have covered only the first |
| A data directory whose parent has mode 0711 | Every start opened the parent to sync it, in case an earlier process had crashed after creating the directory | A permission error of that sync is ignored. Creating a directory still syncs its parent, or fails |
| A directory store of several users | The umask removed the group's write bit from each new subdirectory | Below a directory that its group can write, the modes are set after the creation |

The first version set the modes everywhere. It was not kept, because some network file systems refuse `chmod`, and a store on one would have stopped working.
A crash between a `mkdir` and its `chmod` leaves one directory that other users cannot write, which their nodes report as an unavailable store.

Tests: `TestServiceUserOpensWhatRootHasPrepared`, which needs root, and `TestDirectoryStoreKeepsTheGroupsAccessUnderAnyUmask`.
