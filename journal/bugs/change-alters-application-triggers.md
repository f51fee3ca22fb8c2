# A change altered what the application's triggers store

Found by an independent tester (a model), area columns. Cases: `tsvector-trigger-stale`, `function-insert-skips-added-column`, `backfill-enables-partition-trigger`, `update-of-trigger-fires-for-other-column`.

## How it showed

A search vector was stale, an added column stayed NULL, a disabled trigger fired, and an `UPDATE OF` trigger fired for another column.

## Cause

Three kinds of dependence on the statement's columns or version were not refused. Recreating a trigger with the backfill's guard restored only the state of its root.

## Fix

The planner refuses `tsvector_update_trigger` on a dropped column, an unversioned `INSERT` of a function or a rule if a column is computed (also into a partition or a view, after a second tester, a model, found `function-inserts-into-partition`), and `UPDATE OF` a generated column. A trigger gets the guard if any partition has it enabled, and each partition keeps its state.

## Cost

Those functions and triggers must be rewritten before a change.

## Tests

`ColumnTriggerTest`

## Dynamic SQL and aliases

A lead of the same tester. The search missed `EXECUTE format('INSERT INTO %I ...', 'items')`, and an insert into a view that renames the dropped column. Both are refused now.
Deciding in the trigger was rejected: a statement that omits the new column can be an old function's, or a new one's that means the default.
A function that gets the table's name from its caller cannot be found, and inserts with that caller's version.
Tests: `refusesFunctionThatInsertsWithDynamicSql`, `refusesFunctionThatInsertsIntoAliasOfDroppedColumn`.
