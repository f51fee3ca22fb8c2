# An added column captured another name

Found by an independent tester (a model), area clients. Cases: `new-column-captures-parameter`, `new-column-makes-join-ambiguous`.

**How it showed.** After `title` was renamed to `name`, a function's `WHERE title = name` matched every row. An old build's join failed with `42702`.

**Cause.** The server resolves names when it parses a statement, and a column hides a parameter or an outer query's column. Functions were not searched for the added names.

**Fix.** `NameCaptures` refuses a change while a function's statement reads the table and has the unqualified name, or a `NATURAL` join.

The planner cannot see the application's own statements, and PostgreSQL cannot hide a column from some sessions. So `SubqueryNames` refuses, with `42702`, a statement that certainly reads the other version's column:
the unqualified name is an operand in the select list or the `WHERE` clause of a subquery that reads the table, and the catalog shows the column both in that table and in a table of an enclosing query.

**What stays.** A join still fails. In `ORDER BY`, `GROUP BY` and `ON`, the name can denote an output column or precede the table's scope, and the catalog does not have the columns of a derived table or a `WITH` query.
A refusal there would fail correct SQL. A statement that was prepared before the change is not checked again.

**Failed attempt** (80d7c507). If a statement had the unqualified name of another version's column, and another relation or an alias in it had that name, the wrapper replaced the table in `FROM`
by a subquery of the build's columns. That corrected joins and subqueries in every stage. But without the server's name resolution it also rewrote statements whose name was never captured, and a tester (a model) broke those:

- `*` had fewer columns than a copy of the table, so `INSERT ... SELECT *` stored shifted values (`projection-shifts-select-star`).
- A subquery has no primary key, so forms of `GROUP BY` that the check missed failed with `42803` (`rewrite-fails-healthy-sql`).
- That check took quadratic time (`projection-check-is-quadratic`).

Each was repaired by a further exception, but every construct that the wrapper misjudges damages a correct statement, so the rewrite was removed. It never covered the target of a write, or a statement prepared before the change.

**Rejected.** One view for each version breaks qualified table names, `COPY` and `ON CONFLICT ON CONSTRAINT`. Refusing a name that a related table has would refuse `name` in most schemas.
Column aliases (`items AS items(id, title, hidden)`) are positional: after a contract or a rollback they would rename the wrong columns.

**Cost.** Such a function must qualify the name first, or have the exempting comment. A subquery that has such a name costs up to three queries when it is prepared.

**Tests.** `ColumnTriggerTest.refusesFunctionWhoseNameAddedColumnWouldCapture`, `BuildStatementsTest.refusesSubqueryWhoseNameColumnOfOtherVersionWouldCapture` and `runsSubqueryWhoseNameIsNotCaptured`. Expected failures: `joinsTableThatHasNameOfAddedColumn` and `readsOuterColumnThatHasNameOfAddedColumn` of `BuildStatementsTest`.

**An independent tester (a model) of the refusal** found that it missed a name after `*`, `%`, `DISTINCT`, `CASE`, `[` or `IS DISTINCT FROM` (`subquery-operand-not-refused`), and that it refused a column
that was added again after the contract (`readded-column-fails-subquery`). Both are fixed, and are in `BuildStatementsTest`.
Another tester showed the second for a role without access to the schema, and a refused `timestamp with time zone` literal (`readded-column-fails-restricted-role`, `typed-literal-fails-subquery`). Those are fixed too.
The check still misses a statement after `SET` in its string, in `DO` or in `CREATE TABLE AS`, and a few more positions (`subquery-position-not-refused`). No fix was tried; `refusesCapturedNameAfterSettingInSameString` is expected to fail.

**Replaced.** A [general rule](../statement-columns.md) has replaced `SubqueryNames` and its refusal. Joins, subqueries, `DO` and `CREATE TABLE AS` now have the result of the build's columns.
