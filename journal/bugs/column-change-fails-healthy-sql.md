# A column change failed healthy SQL

Found by independent testers (models), areas columns and clients.

## How it showed

| Case | Error |
|---|---|
| `unique-value-lock-deadlock` | `40P01` for values that differ in case |
| `deferred-trigger-missing-version` | `PG010` at the commit |
| `set-constraints-misses-copy` | `23503` from the copy of a deferred foreign key |
| `widening-keeps-trigger-limit` | `22001` with the old length |
| `copy-without-column-list` | `22P04` |
| `full-row-update-deadlock`, `baseline-deadlocks-other-code` | `40P01`; see below |

## Cause

In that order: the lock folded every value's case; `COMMIT` has no comment; the copy has another name; PL/pgSQL keeps compiled casts; such a `COPY` has every column; and
with any `BEFORE UPDATE` row trigger, PostgreSQL chooses the row lock from the `SET` list instead of the changed values.

## Fix

- Case is folded only for an extension's type or a named collation.
- The versions stay in a setting for the deferred triggers. Those of `start_edit` do too: a function that cleared `phasegate.versions` had disabled its check.
- The copy of a `DEFERRABLE` foreign key is deferred until the contract.
- A widening touches the functions that use the column, so that sessions compile them again.
- The wrapper gives a `COPY` the column list of the build's version.
- A declared check no longer takes the name of a copied one.

- The triggers have no `UPDATE` event while no column has an input, as for a new column with a constant. That fixes `full-row-update-deadlock`.
- An `INSERT` through a view of another version's columns first fills the writer's columns from them (K19).
- A value of another version's column is taken for its volatile default if the statement cannot have supplied it (K19).
- A `PreparedStatement` that was open before a widening is no longer prepared on the server (K19). `SqlTableChangeTest.widensColumnOfStatementThatStaysOpen` tests it.
- A writer of an existing unique value first waits for a transaction that is removing it, and then locks it (K19, `UniqueValueLockTest`). Always locking the value was rejected, because `DO NOTHING` would wait
  for other upserts, and `FOR KEY SHARE` because it would wait for `SELECT FOR UPDATE`. A `DELETE` that starts between the trigger and the server's search of the index is still missed.
  It costs two writes of an unlogged table for each removed value, and a subtransaction for an upsert of a row that has been locked.

The deadlock stays for every other change. The server takes that lock before it evaluates a trigger's `WHEN` or its column list. An `AFTER` trigger cannot set a column before checks, unique indexes and `RETURNING` see it:
with a copy of `CHECK (starts < ends)`, an `UPDATE` of both columns would fail. A refusal would exclude every referenced table with a second unique key.

An `UPDATE` under a snapshot from before its row's conversion fails with `40001`, and no fix exists. The backfill must write each row, and the server refuses to update a row that changed after the snapshot.
A transaction can take its snapshot just before any batch commits, and the backfill cannot see its isolation level. Such transactions must be retried after any concurrent write.

A `COPY` without a column list from a client without the library has no fix either (`ColumnLimitsTest.copiesRowsOfClientWithoutLibrary`). The server splits each line for all of the table's columns before any row trigger runs,
and no rule or trigger can change the statement. It omits only generated columns, which the new build could not write. The error comes before any row is stored.

A function's `INSERT` is not in the client's statement, so a volatile default of another version's column cannot be told from a supplied value there, and accepting it could lose that value.
DDL in a function of a `SELECT` is not in the statement either. Preparing for it would add a round trip to every transaction that runs a query.

## Cost

Two queries before a `COPY` without a column list.

## Tests

`ColumnCopyTest`, `ColumnTriggerTest`, `HiddenColumnTest`, `ColumnLimitsTest` (expected failures), `SqlTableChangeTest.runsDeferredTriggerAndCopyWithVersionOfBuild`.
`UniqueValueLockTest` and `SqlTableChangeTest` each have an expected failure.

## Second attempt

A second tester (a model) found that a direct `INSERT` lost its value if the statement also inserted into a view (`view-name-overwrites-inserted-value`). A statement with two
inserts now has no known target, and only a default is replaced. That tester also found that a `CALL` failed for a role without access to the schema (`call-fails-after-set-role`); such a call no longer counts as DDL.

A third tester (a model) found that an insert into another table, or those words in a literal, also hid the target (`view-insert-fails-beside-second-insert`); only views and the table itself count now.
It also found that a quoted procedure was missed (`call-of-quoted-procedure-fails`), and that the lock evaluated a partial index's key for rows outside its predicate (`partial-unique-expression-fails-writes`).

A fourth tester (a model) found that the search for an existing unique value could itself fail: for a role without `SELECT` (`unique-lock-needs-select-privilege`), and when a sequential scan evaluated the key before
the predicate (`partial-unique-scan-fails-insert`). The value then counts as new, and is locked. Forcing the order with `CASE` would have lost the index. It costs a subtransaction without a write for each search.

## Load with faults

Six clients of up to three builds checked each read against a model: updates, upserts, inserts through a view, deletions with and without a new insert, and a hot counter. Each run covered a change, its rollback,
a second attempt, a further version and both contracts, while coordinators were killed or paused and PostgreSQL crashed. Three runs, one on a partitioned table, had 173,000 operations and 30 faults,
7 of them crashes. No value differed, and the only errors were lost connections within 25 s of a crash. An earlier run had shown that an insert through an old view left an independent new column empty.
