# A row that was written after the scan of the contract lost its value

Found by a review (a model). Cases: none (K5 and K4 of the known bugs).

## How it showed

By reasoning: a statement that sets the old column, as `phasegate sql` or a function can, commits between the scan and the exclusive lock.

## Cause

The scan blocks no writer, and nothing checked later rows.

## Fix

Once the old version is fenced, the trigger function is replaced under the exclusive lock by one that refuses a new loss with `PG011`. The scan requires that function. A `NOT VALID` check was rejected, because it would also refuse every update of a row that is already lossy.

[K4](delete-and-insert-loses-values.md) has an entry of its own.

## Cost

One more exclusive lock, and `down` is evaluated once more for each written row until the contract. A rename needs neither.

## Tests

`ColumnLossTest.refusesLossThatContractScanCannotSee`
