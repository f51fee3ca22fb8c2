# A rename dropped the settings of a column and its index

Found by an independent tester (a model). Case: `rename-drops-column-settings`.

**How it showed.** After the contract, the column had the default statistics target, options, storage and compression, and its index had no comment and no clustering flag.

**Cause.** A plan described a column by its type, collation, default and comment, and an index by its definition.

**Fix.** `ColumnSettings` and `ObjectSettings` read the catalog for the table and each partition. A column's settings are copied when it is added, because storage and compression affect the backfill, and the
statistics target its `ANALYZE`. The contract copies again whatever the new column still lacks, and then the settings of the indexes, of which only one can be clustered or be the replica identity.

Storing the settings in the plan was rejected. It misses a setting that is made during the revert window, and the changes that 0.3.0 began.

Column privileges and a replica identity were refused before, and are now kept. Privileges are not merged at the contract: a privilege that only one column has was either granted or revoked, and the catalog does not show which. The contract waits instead.
A comment follows only a rename, because "in dollars" is wrong for `cents`. A security label is refused, because its text can name the column.

**Second attempt.** An independent tester (a model) altered the default and the statistics target by the old name during a rename (`contract-restores-replaced-default`). The contract restored both: "what the new column still lacks"
cannot tell the first copy from a value of its own. Two values do not show which was altered, so the plan now keeps the statements of the first copy, and the contract copies again unless the new column differs from those.
A setting that was reset only on the old column holds the contract, because `SET STORAGE DEFAULT` needs PostgreSQL 16.

`AlteredColumns` compares the default, `NOT NULL`, the type and the collation with the plan, and holds the contract if only the old column was altered. Copying the default was rejected: the running build's inserts
would change at the contract, at a time that nobody chose, and a type cannot be copied without a rewrite. A replaced index already holds the contract in the same way.

**What stays.** If both columns were altered, the new one wins. So it does for a setting in a change that 0.3.0 began, whose plan has no statements. A partition's index does not keep a tablespace of its own, because moving it would copy the file under the exclusive lock.

**Test.** `ColumnSettingsTest` compares the catalog before and after two renames, with and without partitions.
