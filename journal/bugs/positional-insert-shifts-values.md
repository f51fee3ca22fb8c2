# An `INSERT` without a column list stored values in other columns

Found by an independent tester (a model), area clients. Cases: `positional-insert-shifts-values`, `copy-into-partition-fails`.

**How it showed.** After `fax` was dropped from `(id, fax, phone, email)`, the new build's `VALUES (1, NULL, 'ann@example.com')` stored the address as the phone. A `COPY` into a partition failed with `22P04`.

**Cause.** The table has the dropped column until the contract. Only a `COPY` of the table itself got the build's column list.

**Fix.** The wrapper counts the values of such an `INSERT` or `MERGE`, and names that many of the build's columns. Both statements also recognize a partition.
If the statement reaches a replaced column that is not the last, it is refused: its author may expect the new column in that position, and a column list would hide that mistake until the data is wrong.

**Regression.** The list ignored `phasegate.versions`, and so shifted the values of a statement that had set an older version (`positional-insert-ignores-set-version`). The setting is now read when the statement is prepared. Its query also took the snapshot before a `SET TRANSACTION` in the same string, so the statements after one get no list.

`SELECT 1. FROM a, b` and `SELECT 1 AS distinct FROM a, b` were counted as two values, and failed with `42601` (`insertsNumberThatEndsWithDecimalPoint`).

## The forms that get no list

Further testers (models) showed the shift with `*` and `TABLE`, in a `DO` block, after DDL or `SET` in the same string, through a `LIKE` copy, and for a statement that was prepared before `SET phasegate.versions`
(`positional-insert-variants`, `positional-insert-skipped-forms`). These are now refused. More rewriting was rejected, because a misjudged statement would then store wrong values instead of failing.

- The wrapper cannot resolve names or the version ahead of the statements that change them. So a second comment describes each such `INSERT`, and the conversion trigger decides at the statement's first row.
- `SELECT *` is right if its source has every column of the table, so refusing every asterisk would fail correct SQL. The wrapper counts the source's columns with `EXPLAIN` in a savepoint, or names the source table for the trigger to count.
  A query with `LIMIT 0` would run a `DELETE` in its `WITH` clause. Planning it in the trigger was rejected, because a `SECURITY DEFINER` function would run its caller's text.
- A copy has no trigger, so the process remembers the copies that it creates, and the wrapper refuses. Recognizing a copy by its columns would also refuse an archive table that keeps the dropped column.

Another tester (a model) showed the shift for `phasegate sql --table-version`, for `psql` after `start_edit`, and for `MERGE INTO ONLY` (`sql-command-shifts-values`). The command now gives its versions to the wrapper.
For a client without the library, the trigger counts the first row of a plain `VALUES` list, and refuses. It has no lexer, and a wrong count of a query would fail correct SQL, so those stay unchecked.

**What stays.** The catalog has no origin of a copy that a function or another process has created, and the text of a computed statement does not exist before it runs.

**Cost.** While one of the build's tables has a dropped column: two queries to prepare an `INSERT` without a column list, up to three more if it has an asterisk, and a function call for each inserted row.
A correct `INSERT` whose source can neither be planned by itself nor named, such as `SELECT * FROM unnest(?)` with a row type, needs a column list.

**Tests.** `BuildStatementsTest.refusesInsertWhoseValuesWouldShift`, `runsInsertWhoseValuesKeepTheirColumns` and `refusesInsertThatWasPreparedForOtherVersion`.
The expected failures are `insertsByPositionIntoCopyThatFunctionCreates`, `insertsQueryOfClientWithoutLibraryByPosition` and `insertsByPositionInComputedStatement`.

**An independent tester (a model) of the refusal** found two more cases. Copies by `SELECT * INTO`, `AS (SELECT *)` and `AS SELECT c.*` were not recognized (`unrecognized-copy-shifts-values`); they now are.
Whole rows that cannot shift are refused if their source cannot be counted (`whole-row-insert-refused`). That regression stays, because the refusal stores nothing and the former behavior stored wrong values.
`BuildStatementsTest.insertsWholeRowOfVariable` is expected to fail.
Another tester showed that the wider recognition took a `WITH` query, a quoted alias or a block's variable for a copy (`unrelated-table-counts-as-copy`). That is fixed.
That tester also showed that the catalog query took a transaction's snapshot before a `LOCK` in the same string (`insert-check-precedes-lock`); no query precedes it now (`takesNoSnapshotBeforeLockInSameString`).
Copies by `SELECT *, 0`, `ONLY`, `DISTINCT` or a joined table stay unrecognized (`other-copy-forms-shift-values`). No fix was tried, since each wider recognition has refused healthy SQL.

**Replaced.** Since a [statement sees only its build's columns](../statement-columns.md), copies have those columns, and most refused forms get a column list. `(r).*` counts as its variable's type.
The trigger also counts a select list, and a statement that PL/pgSQL computes.
