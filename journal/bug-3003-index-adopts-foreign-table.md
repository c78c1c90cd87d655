# Bug 3003: the index deleted the rows of another application's table

**Found by** an independent tester of 0.6.0.

**Symptom.** In a database that already had a table `markets`, `kiwara index --markets` deleted its rows, and through `ON DELETE CASCADE` those of its dependents.

**Cause.** `CREATE TABLE IF NOT EXISTS` compares only the name, and every start ran `DELETE FROM markets`. That also cascaded into a user's table that referred to the index's own `markets`.

**Fix.**

- `index_source` is created in one transaction with the other tables. Without it, a start refuses any table or view that has one of their names.
- Release 0.6.0 has created `index_source` beside adopted tables, so each follower also compares the names, types and `NOT NULL` constraints of the columns that it writes. Appended columns pass, except in `markets`,
  which must also be empty until its cursor exists. A drop copy beside a foreign `markets` therefore continues, and never touches it.
- A start deletes only the markets that the catalog lacks, and none if the catalog is older than the cursor.
- A start runs DDL only for a missing table. In PostgreSQL an advisory lock orders the starts, because one would otherwise see another's new `fills` without its `index_source`.

**Rejected.** A prefix for the names, or a comment that marks each table: users' queries have the present names, and 0.6.0 left no mark.

**Cost.** A new database with a table of one of the seven names is refused, also if the chosen follower would not use it. The index needs `UPDATE` on `markets`.

**Limit.** A table that 0.6.0 adopted, and that has exactly the index's columns, is taken for the index's if it is not `markets`, or if 0.6.0 has already followed the markets into it.

**Tests.** `TestFirstStartRefusesEachExistingTable`, `TestFollowerRefusesATableThatAnEarlierStartAdopted` and `TestRestartDeletesOnlyUnlistedMarkets` fail without the fix. All of `ownership_test.go` runs on both databases.
