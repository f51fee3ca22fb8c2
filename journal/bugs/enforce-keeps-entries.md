# `enforce` turned caching on without invalidation, or kept outdated entries

Found by an independent tester (a model) of the area "spring", and one of "stores". Cases: `enforce-qualified-name`,
`enforce-again-keeps-stale-entries`, `enforce-keeps-deleted-rows`.

**How it showed.** The cache returned replaced or deleted rows indefinitely.

**Cause.** `enforce public.products` recorded rows under a format without a binding. After a repair, `enforce`
invalidated only the rows that existed, and none of a SQL table.

**Fix.** The name is normalized, and a fill requires the trigger of its format and primary key. The database keeps a
stamp of each cached table: its OID, file, primary key and triggers. When it differs, the coordinator suspends the
table's key prefixes in one step, gives them new keys in the next, and stores the stamp. `enforce` waits for that.

**Cost.** The table's entries are lost after such DDL. The leader makes
two queries a second, and a fill of a SQL table reads more of the catalog.

**Tests.** `SqlWritersTest.invalidatesRowsAfterEnforceWithQualifiedName`,
`dropsEntriesFromBeforeEnforceRepairedTriggers`,
`PostgresRecoveryTest.dropsEntryOfRowThatWasDeletedBeforeEnforceRepairedTriggers`.
