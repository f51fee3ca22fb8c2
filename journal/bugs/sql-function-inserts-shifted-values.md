# A `LANGUAGE sql` function inserted shifted values

Found by a review of the manual by a model, which listed it as a limit.

**Symptom.** During a change that drops a column, the new build called a function with `INSERT INTO items VALUES (1, NULL, $1)`. The last value landed in the wrong column.
`plan` refuses such a function, unless it sets `phasegate.versions` or is created later.

**Cause.** The trigger counts the values in the statement that the call stack shows. For a `LANGUAGE sql` function, the stack has only the name.

**Fix.** `check_positional_inserts` reads the body of each such function of the stack, and counts each of its statements. It is a stored function, so the fix holds from cluster version 3.

**Cost.** One index lookup in `pg_proc` for each quoted name in the stack, once for each statement.

**Open.** A source with `*` has no count. Refusing every such statement would also refuse `INSERT INTO items VALUES (r.*)` and a copy with every column, which are right
(`ColumnLimitsTest.refusesShiftedAsteriskInFunctionThatIsCreatedDuringChange`).

**Tests.** `BuildStatementsTest.refusesInsertWhoseValuesWouldShift` and `runsInsertWhoseValuesKeepTheirColumns`.
