# A renamed label of a nested enum stayed in the cache

- **Found by** an independent tester (a model), area "clients". Case: `renamed-label-of-enum-array-cached`.
- **Symptom.** After `ALTER TYPE ... RENAME VALUE`, cached rows with an array of that enum kept the old label.
- **Cause.** A table's stamp had the labels only of a column's own type.
- **Fix.** It has a digest of all labels and attributes inside arrays, domains, ranges and composite types.
- **Cost.** A few catalog lookups in each poll for a column of such a type.
- **Test.** `TriggerTest.reportsTableWhoseValuesChangeWithNestedType`.
