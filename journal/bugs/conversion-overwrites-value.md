# Conversion overwrote or missed a committed value

Found by an independent tester (a model), area columns. Cases: `open-transaction-overwrites-new-column`, `trigger-on-old-column-overwrites-insert`, `float-digits-lose-update`.

## How it showed

A value of the new build was replaced by `up`, and an increment of a `real` column reached only one version.

## Cause

- The backfill's function, which recomputes every added column, was replaced without a lock. A transaction that takes no new lock keeps running it.
- The run after the application's triggers converted every column whose input had changed, also one that the writer had set itself.
- Changes were found by comparing text under the session's `extra_float_digits`.

## Fix

- Every replacement of the function holds the exclusive lock. A step replaces a function whose body is not the expected one, which also covers changes that release 0.2.0 began.
- A column that the other version cannot restore is converted only for writers of that other version, in both directions.
- The function sets `extra_float_digits` and `bytea_output`.

## Cost

One more exclusive lock for each change, so an open transaction delays the end of the backfill. Two settings for each call of the function. An `UPDATE` without a version fails with `PG010` if a trigger changes the input of such a column.

## Tests

`ColumnTriggerTest`: `staysInBackfillWhileTransactionCanRunItsFunction`, `keepsWritersOwnColumnWhenTriggerChangesItsInput`, `convertsChangeThatSessionDoesNotPrint`. `PlanUpgradeTest`.

## Second attempt

A second tester (a model) found that the first guard was wrong in both directions. It skipped `down` of a redundant column for a function that had been rewritten
(`rewritten-function-skips-dropped-column`), and missed an input of an earlier version (`trigger-overwrites-later-version-column`). Now a dropped column without an accepted loss is
always converted, the guard covers every input, and a function's statement still replaces a value that was the conversion's result.
