# A temporary copy of a changing table refused rows

Found by an independent tester (a model), as a lead. Cases: none.

**How it showed.** During a rename, a load through `CREATE TEMP TABLE staging (LIKE products)` failed with `23502`.

**Cause.** `LIKE` copies the `NOT NULL` of the other version's column, but not the trigger that fills it.

**Fix.** The wrapper runs such a statement in a block that removes `NOT NULL` and the checks from those columns. Dropping the columns was rejected: `INSERT INTO staging SELECT * FROM products` would fail.
A permanent copy is left alone, because it can become a partition.

**Regressions.** A tester (a model) found that the block hid `??` from the driver, and altered a table that `IF NOT EXISTS` had found (`rewrite-fails-healthy-sql`). Both are now left as they are.

**Cost.** None for other statements.

**Test.** `BuildStatementsTest.loadsRowsOfEachBuildThroughTemporaryCopy`

**Replaced.** Since `*` has [only the build's columns](../statement-columns.md), the block drops the other columns from the copy.
