# `remove format` ignored the rows of a SQL table

Found by an independent tester (a model), area operator. Case: `remove-format-ignores-sql-rows`.

## How it showed

The command succeeded, and `start_edit` of a service in another language then failed with `NOT_ADMITTED`.

## Cause

It counted versioned records, which a SQL table does not have.

## Fix

It is refused while the table has a row.

## Cost

None.

## Tests

`SqlTableChangeTest.removesFormatOnlyOfEmptyTable`
