# An added column captured another name

Found by an independent tester (a model), area clients. Cases: `new-column-captures-parameter`, `new-column-makes-join-ambiguous`.

**How it showed.** After `title` was renamed to `name`, a function's `WHERE title = name` matched every row. An old build's join failed with `42702`.

**Cause.** The server resolves names when it parses a statement, and a column hides a parameter or an outer query's column. Functions were not searched for the added names.

**Fix.** `NameCaptures` refuses a change while a function's statement reads the table and has the unqualified name, or a `NATURAL` join.

The planner cannot see the application's own statements, but the wrapper can. If a statement has the unqualified name of another version's column, and another relation or an alias in it has that name,
`HiddenColumnNames` replaces the table in `FROM` by a subquery of the build's columns. That text is valid before the columns exist and after they are dropped.

**Rejected.** One view for each version breaks qualified table names, `COPY` and `ON CONFLICT ON CONSTRAINT`. Refusing a name that a related table has would refuse `name` in most schemas.
Column aliases (`items AS items(id, title, hidden)`) keep the key and the system columns, but are positional: after a contract or a rollback they would rename the wrong columns.

**What stays.** The target of a write cannot be a subquery, and a subquery has no key for `GROUP BY`, no row type and no system columns. Such statements are left unchanged, as is the text of a
`PreparedStatement` from before the change. Qualifying the name instead would need the server's name resolution in the client.

**Regression.** The first version also replaced a table under `*`, which then had fewer columns than a copy of the table or its `RETURNING *`. A tester (a model) showed an `INSERT ... SELECT *` that stored
shifted values (`projection-shifts-select-star`). A statement with such an asterisk is now left unchanged. The search for a key after `GROUP BY` took quadratic time (`projection-check-is-quadratic`), and is now linear.

**Cost.** Such a function must qualify the name first, or have the exempting comment. Preparing such a statement costs two queries during the change.

**Tests.** `ColumnTriggerTest.refusesFunctionWhoseNameAddedColumnWouldCapture`, and `BuildStatementsTest`, whose expected failures show what stays.
