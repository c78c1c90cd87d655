# Bug 2000: a scoped key left a drop copy incomplete

A gateway filters the history by the key's accounts. `kiwara index` stored those rows and advanced the trader's one cursor, so a later process with a full key never copied the others.

| Option | Verdict |
|---|---|
| A cursor per range of accounts | Rows are numbered within a batch, so overlapping ranges would store a fill twice |
| Refuse the key at the start | Misses a key that is revoked and added again with a narrower scope, while the SDK reconnects |
| Read the keys after each page, before its commit | Kept. It is one small query |

`kiwara fix-feed` stores no cursor, and fill IDs do not depend on the key. A scoped key there gives a drop copy of its accounts, as it does a statement.
