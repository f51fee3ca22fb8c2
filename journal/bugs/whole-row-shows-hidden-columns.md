# A whole row showed the columns of another version

Found by independent testers (models): `jdbc/sql-json-shows-hidden-columns`, `catalog-objects`, and three known issues of 0.4.0.

**Symptom.** `json_object('k': p)`, `to_json(get_item(1))`, a row that had passed a subquery, and a view or function over the row had the other version's columns. `EXCEPT` kept equal rows.
A function that read a narrowed copy or an archive into `%ROWTYPE` stored values in the wrong columns.

**Cause.** Deny-lists. A name after an unknown keyword counted as a label, a row with an unknown use stayed whole, and a copy was narrowed unless an existing function seemed to read it.

**Fix.** Allow-lists, with a refusal for the rest: see [the decision](../sql-rows-and-refusals.md), which also has the failed attempts and the cost. `plan` refuses such views and functions (`RowTypeUsers.listChangeProblems`).

**Tests.** `ReferenceDatabaseTest`, `BuildStatementsTest.refusesNarrowedCopyThatFunctionCanAssignToRowType`, and the `refusesFunction` and `refusesView` tests of `ColumnTriggerTest`.
The forms that are now refused changed their expectation in `forms.txt` from the reference's result to `PG011`.
