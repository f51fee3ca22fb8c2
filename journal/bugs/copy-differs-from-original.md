# A copy accepted or refused other rows than its original

Found by an independent tester (a model), area columns. Cases: `copied-index-keeps-old-length`, `copied-check-keeps-old-range`, `unique-copy-refuses-second-null`, `unique-copy-permits-null-duplicates`.

## How it showed

`ON CONFLICT DO NOTHING` skipped distinct rows, a `bigint` column refused large values, and a split column accepted duplicates.

## Cause

A copy cast `down` to the old type, which truncates or overflows. A unique key was replaced by the inputs of `down` although they are NULL for other rows.

## Fix

`ColumnSubstitute` casts to the old base type without its length, or to the next type that holds the value. It keeps the rounding of a computed
value: without that, a check could refuse an old build's row. Omitting every cast was rejected, because division and padding would change.
If a function accepts only the old type, the object has no copy and holds the contract.

The planner asks the server whether NULL passes through `up` and `down`, and adds a predicate, `NULLS NOT DISTINCT` or an index on `down`. An index on `down` alone was rejected, because
`ON CONFLICT` on the new columns would not find it.

`PlanUpgrade` plans the copies of an unfinished change of release 0.2.0 again. If one differs, it restarts a change that no build uses, and otherwise builds the new copy before it drops the old one.

## Cost

Some unique copies need a predicate in `ON CONFLICT`, or a second index. Copies that release 0.2.0 has contracted stay as they are.

## Tests

`ColumnCopyTest.keepsRuleButNotLimitsOfOldType`, `keepsSplitColumnUniqueIfOnePartIsNull`, and `PlanUpgradeTest`. `ColumnObjectsTest` expected the old precision in a copied check, and now expects the new definition.

## Second attempt

The first fix cast a `numeric` successor of an integer to `bigint`, which rounded for good (`copied-check-rounds-fraction`, found by a second tester, a model). The copy now uses the fraction.
An expression that divides or prints the value has no copy.

## Defaults

A lead of that tester: release 0.2.0 left `DEFAULT NULL::type` on a renamed column, and a later version derived a default such as `coalesce(NULL, '?')` from it. Such a default now counts as none.
Test: `ColumnConversionTest.derivesNoDefaultFromNullDefault`.
