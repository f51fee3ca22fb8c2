# The contract dropped or changed a key or a constraint

Found by an independent tester (a model), area columns. Cases: `contract-drops-primary-key`, `exclusion-constraint-not-refused`, `contract-drops-unique-of-derived-column`, `contract-restores-replaced-check`.

## How it showed

After a contract, a table lacked its primary key or a `UNIQUE`, or had an outdated `CHECK`. With an exclusion constraint, the contract failed forever.

## Cause

Constraints were found by their key columns and one kind at a time, copied only if `down` read an added column, and matched with the plan by name.

## Fix

- Every constraint that depends on the column or on one of its indexes is refused, unless its kind is copied. The same query holds the contract.
- An object is copied whenever the new version has the value. It is dropped without a copy only if all its columns are discarded.
- `ContractBlockers` compares each original with its planned definition, and requires its copy. A dropped original holds the contract too, because the operator may have meant either to keep or to drop its copy.
- `TableInventory` fails the contract's transaction if the objects changed after those checks, or if the DDL removed any other.
- A rollback drops the copies that use no added column.

## Cost

Two catalog queries under the contract's exclusive lock. More changes hold their contract until an object is rewritten.

## Tests

`ColumnCopyTest`, and `ColumnTriggerTest.refusesObjectThatRenameWouldBreak`

## Second attempt

A second tester (a model) found the same loss in a rollback (`rollback-drops-moved-constraint`). A constraint that was created on a column that `down` reads now holds it.
