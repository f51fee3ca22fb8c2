# Ordinary set-ups of a managed PostgreSQL failed

Found by an independent tester (a model). None was run on a managed service.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `password-file-rotation` | The coordinator read `${file:...}` once, so it could not check a restarted server | Each login reads it. Reading only after a refused login would need to classify the errors of each pooler | `ServerUseTest.readsCredentialsAgainForEachLogin` |
| `wal-functions-unavailable` | The timeline came from `pg_current_wal_lsn()` | `pg_walfile_name` of a constant has it too. If that is refused as well, each crash counts as a possible promotion, and takes 4 s longer. `pg_control_checkpoint()` was rejected, because it has the old timeline until the first checkpoint | `DatabaseRecoveryTest.recoversOnServerThatRefusesFunctionsOfWriteAheadLog` |
| `quoted-connection-count-refused` | The option had to be a YAML integer | Its text is parsed | `ServerUseTest.acceptsQuotedConnectionCount` |

## Two alternating logins

In `alternating-roles-lose-access`, a member of the tables' owner creates the schema, and the owner then has no access to it. These options were first rejected by reasoning:

| Option | Why not |
|---|---|
| `SET ROLE` to the database's owner | A login that owns the tables itself, or alone has `pg_monitor`, would lose that. Behind a pooler it must be repeated in each transaction |
| Transfer the objects to that owner | The `SECURITY DEFINER` functions lose the same privileges, and each table needs an exclusive lock |
| Grant the schema to the tables' owner | It gives the queue's messages to every member of that role unasked, and the owner can still replace no function |

**Fix.** The second one, where its objections do not apply. `transfer_schema` gives the schema to the login's parent role only if the login owns no table and not the database, and the parent has `pg_monitor` if the login does. It runs in a migration, which has the locks anyway.
`transfer_objects` follows each later creation, in its transaction. The database's owner was not used as the parent: on a managed service, that is often an administrative role of every user.

**Limit.** A role still cannot terminate the stalled transactions of another login without `pg_signal_backend`. **Test.** `SharedRoleTest`.
