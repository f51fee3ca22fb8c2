# `currval` and `lastval` returned a value that no row had

## A default that a migration sets during a change

The server evaluates the default of every omitted column before any trigger runs, also of the other version's. The conversion then replaced that value, and even evaluated the default once more to compare it.
A session's `currval` cannot be restored: `setval` would move the sequence for everyone.

| Option | Result |
|---|---|
| Refuse the `ALTER TABLE` | Needs an event trigger, and so a superuser |
| Let the coordinator move the default into the trigger | Wrong until its next poll |
| Refuse each `INSERT` with an unused value | Stops every insert of an ORM that supplies its keys and never calls `currval` |
| **Give the row the last drawn value if the statement omits the key. Otherwise `DISCARD SEQUENCES`** | Chosen. Every `INSERT` succeeds as before, and `currval` is right or fails |

The discard is skipped if the statement has drawn the row's own value from the same sequence afterwards, or if the default cannot call `nextval`. It applies to every changed column, not only to a key.
Its cost is that `currval` of the session's other sequences fails too.

## Phasegate's own sequence

The search for other callers of `nextval` found a wider bug, which needs no change at all. The triggers of a baselined table draw a revision, and the commit of a cached row draws an ID.
So `INSERT` followed by `SELECT lastval()` returned a revision, or failed for a role without access to the schema. The tests had read `lastval()` only in `RETURNING`, before the commit's trigger.

| Option | Result |
|---|---|
| Revisions from the transaction ID or a table | They must be unique for each write and continue above a lost state. A table would serialize the writers |
| Call `nextval` on the application's sequence again | Draws another value |
| `DISCARD SEQUENCES` | Breaks `currval`, which worked |
| **Draw from a second sequence, and `setval` it to the former `lastval()`** | Chosen (`restore_last_value`). `lastval()` reads the session's own copy, so concurrent writers do not disturb each other |

A joined call of the library restores the value in the same way, at each `nextval`. The first version did so once, at the end of its savepoint, and so missed an attempt that was rolled back.
Every role may read and set that sequence, because the writers of a baselined table have no other privilege in the schema. It therefore shows some recently generated key to any role of the database.

**Cost.** A revision takes 6.0 to 6.4 µs instead of 0.5, in three alternating runs of 200,000 calls on a busy machine. That applies to each row that plain SQL writes in a baselined table, and once to a
transaction that records rows, enqueues or makes a joined write. Contention on the second sequence was not measured.

**What stays.** A session without a former value gets a revision instead of an error: discarding there would break `setval` followed by `currval`.

**Tests.** `SequenceValueTest`, `BaselineTest.keepsLastvalOfRoleWithoutAccessToSchema`, `TriggerTest.keepsLastvalThroughEdit`, `SqlTransactionTest.keepsLastvalThroughJoinedCalls`.
