# A function that uses the row type made every write fail

Found by an independent tester (a model), area columns. Cases: `audit-trigger-whole-row`, `contract-breaks-row-function`.

## How it showed

Writes failed once a column was added beside `INSERT ... SELECT NEW.*`, and once a column was dropped that a function read from its row argument.

## Cause

Only functions that name both the table and the column were found.

## Fix

`RowTypeUsers` refuses every object that depends on the row type in the catalog, and every function that expands the row into positions. It runs in the plan, before the columns are added, and before the contract. Functions that take or return the row, or get it from a trigger as a record or JSON, are searched for the dropped columns.

## Cost

The search is textual. It can refuse a harmless function, which a comment then exempts, and it sees only part of the SQL that is assembled at run time. A second tester (a model) found `SELECT * FROM %I` in a trigger (`generic-audit-trigger-not-refused`), which now counts as the table.

## Tests

`ColumnTriggerTest`

## Variables of another type

A second tester (a model) found `contract-shifts-rowtype-variable`: `SELECT * INTO` a variable of another table's type assigns by position, so the contract shifted its fields.
Such a function now holds the contract. An added column is ignored there, so it prevents no start. Test: `ColumnTriggerTest.holdsContractForVariableThatReceivesRowByPosition`.

A third tester (a model) found the same shift through `FETCH`, `FOR a, b IN` and `:=` (`contract-shifts-fetched-columns`). Cursors and row variables are now followed within a function.
