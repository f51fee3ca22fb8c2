# Every role can read a generated key from `phasegate.last_values` (open)

- **Found by** an independent tester (a model). It is a regression of the [fix of `lastval()`](sequence-values.md).
- **Symptom.** `pg_sequences` shows any role a value that another session has drawn. `lastval()` ignores a later `setval`, and returns a revision if Phasegate's role may not read the application's sequence.
- **Cause.** `lastval()` reads the sequence of the session's last `nextval`, and needs a privilege on it. The triggers call `nextval`, so they pass the former value through a public sequence.
- **Not fixed.** The options below were only designed; none was built or measured.

| Option | Obstacle |
|---|---|
| Revoke the grant | `lastval()` then fails for the writers of a baselined table |
| Reset the shared value with `setval(..., false)` | It only shortens the exposure |
| A temporary sequence for each session | It is private, but `PREPARE TRANSACTION` then fails, and a pool that sends `DISCARD ALL` makes each request write the catalog |
| A revision from the transaction ID | An older transaction can insert a key after a newer one has deleted it, so the key's revisions would fall |
| **`setval(last_value + 1)` under an advisory lock, which leaves `lastval()` alone** | The complete fix. Each `nextval` of the library must then hold that lock in shared mode, released by a subtransaction, and `add_messages` needs the same for two more sequences |

The last option needs two steps. A statement that began before the migration still calls `nextval` without the lock, and a concurrent `setval` could then move the sequence back, so that a revision repeats.
So the migration must install functions that take the lock but keep the present path. Once every older transaction has ended, the coordinator drops `last_values`, which selects the new path.

- **Tests,** both expected to fail: `BaselineTest.showsGeneratedKeyToNoOtherRole`, `keepsSequenceOfLastval`.
