# From an integer primary key to bigint

**Problem.** Every growing table meets this change, and both declarations of it were refused: the column was a primary key, owned a sequence, had a volatile default and was referenced.
The options below were compared by reasoning; only the chosen ones were built.

## The column

| Option | Result |
|---|---|
| `ALTER TYPE` in place | Rewrites the table under an exclusive lock |
| A shadow column that takes the name `id` in one swap | The name stays, but the column moves to the end under a running build, which changes `SELECT *` and positional inserts. Prepared statements fail once for the new result type. No revert is possible |
| An ordinary replacement under a new name | Chosen. Each build keeps its own columns, and the backfill, the index copy and the upsert locks exist already. The cost is the new name, or a second change to restore it |

The key's index is copied as a plain unique index, because `PRIMARY KEY USING INDEX` refuses one that belongs to a constraint.

## Generated keys

| Option | Result |
|---|---|
| The default on both columns | Two values for each row, when they are running out, and `currval` names the wrong one |
| The default only on the old column | A new build that inserts `nextval(...)` itself draws a second value, so its `currval` gives its child rows a wrong key |
| No default, and the trigger evaluates it if both columns are NULL | Chosen. An explicit NULL now gets a key instead of an error |

An identity cannot leave its column without losing its sequence, so it stays. The contract creates a sequence with the same name, options, privileges and position.
We first thought that an explicit key of the new build only wasted a value. It also made `currval` and `lastval` name a key that no row has, and a trigger cannot undo that.
So `BY DEFAULT` is refused before the start, and the trigger refuses an explicit key, as `ALWAYS` does. It cannot see an `OVERRIDING` clause, so that fails too.
Replacing the identity by a sequence automatically would need a grant for each writer and would lose `ALWAYS` for the old build. It is a documented manual step.

## The sequence's lock

The contract first ran `ALTER SEQUENCE` under the table's lock. With eight connections that call `nextval` and then insert, 35 of 35 attempts timed out: the queued writers held the sequence.

| Option | Result |
|---|---|
| Lock the sequence first | Starves behind plain inserts, which hold the table and then call `nextval` |
| Alternate the order | Starves if both kinds of writer run |
| Move and widen the sequence in an earlier transaction | Chosen. The old version is fenced by then, and no transaction needs both locks. An identity still needs both |

## Other defects of the first version

- The contract and the rollback set the planned default over one that a migration had set. They now set it only on a column without one.
- Foreign keys were added again in the order of their names. Their triggers fire in the order of creation, so a cascading `DELETE` began to fail.
- A limit at the end of the type's range was omitted for an identity, although an ascending sequence's default minimum is 1.
- The trigger resolves the default by name, which needs `USAGE` on its schema, unlike a stored default. An OID would not survive a dump, so such a role refuses the start.

## References

Copies of the referencing foreign keys would double each child's check for the whole revert window, and would have to be copied again by the child's own change.
Instead the contract drops each key and adds it as `NOT VALID` in one transaction. The two columns are equal in every row, so no row is unchecked at any time. The validation is a later step, stored in the plan, which any leader continues.
The contract waits while a child's own change has a copy of the key, because that plan names the old column.

## What is refused

The conversion links a `DELETE` and an `INSERT` by the first unique key that the writer sees. For the new build that need not be the key's copy, so the hidden values of an overlapping change could be lost. A key change therefore runs alone.
A partitioned table can neither adopt an index as its primary key, nor have a `NOT VALID` foreign key before PostgreSQL 18.
