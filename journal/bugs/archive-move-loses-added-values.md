# A move into an archive lost the values of an added column

Found by an independent tester (a model): `jdbc/archive-move-loses-new-values`. A regression of 0.4.0.

**Symptom.** One release adds `currency` to `orders` and `orders_archive`. The old build's `INSERT INTO orders_archive SELECT * FROM orders` turned an acknowledged `EUR` into `USD`.

**Cause.** The asterisk was narrowed to the old build's columns, and the target's trigger computed `up`.

**Fix.** `StatementRewriter.checkChangingTargets` refuses the move. A rename passes, because its value survives.

**Failed attempt.** The prototype compared the tables' names without the schema, skipped functions and temporary copies as sources, required the same column name on both sides, and knew no added column in `phasegate sql`, which has no state.
Each of those would still have lost the value. A relation now has its format, and the stored plan tells a rename from an addition.

**Cost.** The old build's archive job fails with `PG011` during such a change. A move with explicit column lists still loses the value, because nothing links the two rows.

**Tests.** The `move` forms of `ReferenceDatabaseTest`, and `BuildColumnsTest.refusesCommandThatMovesRowsToOtherSchemaWithoutAddedValue`.
