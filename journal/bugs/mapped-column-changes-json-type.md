# An untyped value changed its type in a mapped column

Found by an independent tester (a model), area columns. Case: `text-column-changes-json-type`.

## How it showed

`true` in an `Object` field with a `text` column was read as `"true"`, and `"5"` in an `integer` column as `5`.

## Cause

`require_exact` accepts scalars with equal text, so that a `long` can have a `text` column.

## Fix

The row's metadata lists such fields, as it lists omitted ones, and a read restores their JSON type. A refusal was rejected: the store does not know
whether a field is typed, so it would have broken programs that work.

## Cost

Such a row stores the field's name in `phasegate_residuals`. Rows that were written earlier are read as before.

## Tests

`ColumnTypeTest.returnsWrittenValueOrRefusesIt`
