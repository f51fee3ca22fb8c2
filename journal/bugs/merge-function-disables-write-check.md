# A merge function of `up` let an old field contradict a write

Found by an independent tester (a model) of the area "clients". Case: `merge-function-disables-write-check`.

**How it showed.** New code put a credit of 25 over a debit of 0, and old code read a debit of 25.

**Cause.** `WriteCheck` was off if either converter had a merge function, although the built-in merge still restored the old version's residual.

**Fix.** With a merge function of `up`, the check compares only the round trips of the payload with and without the restored fields, which run no merge.

**Cost.** Such a write over a record with an older version's residual runs the converters up to four more times.

**Test.** `MergeFunctionTest.dropsOldFieldThatContradictsAWriteBesideMergeFunction`.
