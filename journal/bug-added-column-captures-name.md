# An added column captured another name

Found by an independent tester (a model), area clients. Cases: `new-column-captures-parameter`; `new-column-makes-join-ambiguous` is still open.

**How it showed.** After `title` was renamed to `name`, a function's `WHERE title = name` matched every row. An old build's join failed with `42702`.

**Cause.** The server resolves names when it parses a statement, and a column hides a parameter or an outer query's column. Functions were not searched for the added names.

**Fix.** `NameCaptures` refuses a change while a function's statement reads the table and has the unqualified name, or a `NATURAL` join.

The application's own statements stay exposed. The planner cannot see them, and PostgreSQL cannot hide a column from some sessions. One view for each version would, but it breaks
qualified table names, `COPY` and `ON CONFLICT ON CONSTRAINT`. Refusing a name that a related table has would refuse `name` in most schemas.

**Cost.** Such a function must qualify the name first, or have the exempting comment.

**Tests.** `ColumnTriggerTest.refusesFunctionWhoseNameAddedColumnWouldCapture`, and the expected failure `ColumnLimitsTest.joinsTableThatHasNameOfAddedColumn`.
