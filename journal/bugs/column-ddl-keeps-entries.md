# Replacing a column kept the table's cache entries

Found by an independent tester (a model) who attacked enforce-keeps-entries.md. Cases:
`column-ddl-keeps-cache-entries`.

**How it showed.** After `DROP COLUMN` and `ADD COLUMN`, or a swap of two names, the cache returned the old value, and
`enforce` no longer repaired it.

**Cause.** The table's stamp omitted its columns.

**Fix.** The stamp has each name's column number and enum labels, and keeps dropped names. A repeated `enforce` of a
baselined table drops the entries again.

**Rejected.** Dropping the entries after every change of the columns: each expand and contract would empty the table's
cache.

**Cost.** A change that is repeated after a rollback drops the entries, because its column names return.

**Tests.** `SqlWritersTest.dropsEntriesWhenColumnIsReplacedButNotWhenOneIsAdded`.
