# A baseline makes other code deadlock (open)

Found by an independent tester (a model), area columns. Case: `baseline-deadlocks-other-code`.

**How it shows.** Two transactions each insert a child row, and then update its parent with an unchanged unique column in the `SET` list. One fails with `40P01`.

**Cause.** With any `BEFORE UPDATE` row trigger, PostgreSQL chooses the row lock from the `SET` list, so it conflicts with the foreign key's lock. The baseline needs such a trigger to give the row a new revision.

**Failed attempts**, as SQL on PostgreSQL 15 with that workload:

| Trigger | Result |
|---|---|
| `BEFORE UPDATE OF` another column, with `WHEN (false)`, and disabled | Still deadlocks |
| `AFTER UPDATE`, which sets the revision in a second `UPDATE` | No deadlock, but an audit trigger wrote 4 rows for 2 updates |
| A trigger on the child table, which first locks the parent `FOR NO KEY UPDATE` | No deadlock here, but a new one for two transactions that only insert children of two parents in opposite orders |

The second turns an error that can be retried into a repeated effect. Existing triggers could be guarded, but not one that a later migration creates, and suppressing them needs a superuser.
Revisions in a separate table were not built. Every read and conditional write would have to consult it, also after `enforce`, whose own trigger takes the same lock.

**Test.** The case in `testing/known-issues`, and an expected failure in `ColumnLimitsTest`.
