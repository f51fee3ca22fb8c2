# An `INSERT` without a column list stored values in other columns

Found by an independent tester (a model), area clients. Cases: `positional-insert-shifts-values`, `copy-into-partition-fails`.

**How it showed.** After `fax` was dropped from `(id, fax, phone, email)`, the new build's `VALUES (1, NULL, 'ann@example.com')` stored the address as the phone. A `COPY` into a partition failed with `22P04`.

**Cause.** The table has the dropped column until the contract. Only a `COPY` of the table itself got the build's column list.

**Fix.** The wrapper counts the values of such an `INSERT` or `MERGE`, and names that many of the build's columns. Both statements also recognize a partition.
If the statement reaches a replaced column that is not the last, it is refused: its author may expect the new column in that position, and a column list would hide that mistake until the data is wrong.

**What stays.** The text does not show the number of values of `SELECT *`, which is right as it is when its source is the table or a copy of it. A second tester (a model) found the shift also in a `DO` block, after DDL in the same string, and through a `LIKE` copy (`positional-insert-variants`). The wrapper does not parse
the first, cannot resolve the names of the second in advance, and has no record of the third's origin. No further attempt was made. A `COPY` of a client without the library has every column.

**Regression.** The list ignored `phasegate.versions`, and so shifted the values of a statement that had set an older version (`positional-insert-ignores-set-version`). The setting is now read when the statement is prepared. Its query also took the snapshot before a `SET TRANSACTION` in the same string, so the statements after one get no list.

**Cost.** Two queries to prepare an `INSERT` without a column list, while one of the build's tables has a dropped column.

**Tests.** `BuildStatementsTest`, with expected failures for `SELECT *` and those three.

Another independent tester (a model) showed more forms that still shift, which have no test of their own: `INSERT ... TABLE`, a parenthesized query after `WITH`, a preceding `SET`, and a string that contains `phasegate.versions`.
The same tester saw `SELECT 1. FROM a, b` counted as two values, which failed with `42601`. That regression is fixed (`insertsNumberThatEndsWithDecimalPoint`).
