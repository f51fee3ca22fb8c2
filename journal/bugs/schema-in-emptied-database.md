# The schema was created in an emptied database

Found by an independent tester (a model) of the area "stores". Cases: `restore-into-empty-database`.

**How it showed.** `pg_restore` failed with 94 errors, and no generation began.

**Cause.** Every process ran the migration again after a lost connection.

**Fix.** Nodes and applications create the schema only with a cluster's first fence, or after an operator's comment on
an empty schema. The coordinator also waits for the end of a restore: for a policy, which a dump creates after all rows,
indexes and triggers, and for the end of the `pg_restore` sessions.

**Cost.** An empty database is accepted by another statement than before, because it lacks `accept_data_loss()`.

**Tests.** `DatabaseRecoveryTest.refusesEmptyDatabaseUntilOperatorAcceptsIt`, `leavesCreationOfSchemaToFirstFence`,
`waitsUntilRestoreOfDumpHasEnded`.
