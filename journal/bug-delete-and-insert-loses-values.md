# A `DELETE` and an `INSERT` lost the values that the build cannot see

Found by a review (a model); K4 of the known bugs. Cases: none.

**How it showed.** An old build saved a collection by deleting its rows and inserting them again. The values that the new build had written to those rows were gone.

**Cause.** Every `INSERT` computed the other version's columns anew.

**Fix.** A `DELETE` stores such values in an unlogged table until its transaction ends. An `INSERT` of that transaction gets them if the table has a primary key, and every column
that the writer sees has the same text. The pair then changes nothing for its writer, like an `UPDATE` that writes back what it read.

**What stays.** No rule can keep more without giving a new row the values of another:

- With the key `(order_id, line_number)`, replacing line 2 by another product sends the same statements as changing its quantity. Only the application knows which columns identify the entity.
- After a commit, every build has seen the row's absence, and the deletion may be an erasure. Its values would also have to be stored without a limit.
- Without a primary key, equal rows can be different entities, such as two jobs.

One setting for each row was rejected, because a session never frees a setting's name.

**Cost.** A trigger for each deleted row, unless the change only renames columns without a unique index. For a row with such values, three writes of the unlogged table, one of them at the commit:
a tester (a model) measured 7.5 s instead of 0.1 s for 50,000 such rows on a busy machine.

**Second attempt.** Each row read the statement's text for its version, so a `DELETE` with 30,000 keys took 26 s (`delete-by-key-list-stalls`). A setting now keeps the comment for the statement, which also helps a long `INSERT`.

**Tests.** `HiddenColumnTest`. `ColumnLimitsTest` has the remaining cases as expected failures.
