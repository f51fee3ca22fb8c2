# `apply` altered a table, and then failed on a trigger's privileges

Found by an independent tester (a model). Case: `trigger-function-in-closed-schema`.

**Cause.** The backfill creates each `UPDATE` trigger again with a `WHEN` condition. That needs `EXECUTE` on its function and `USAGE` on the function's schema, which a table's owner can lack.

**Fix.** `plan` and the start of a change check both, also for mapped columns, and print the `GRANT`. Disabling the trigger in each batch needs no such privilege, but takes a lock that blocks every writer.

**Test.** `ColumnTriggerTest.refusesTriggerThatOwnerCannotCreateAgain`.
