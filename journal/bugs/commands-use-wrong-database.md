# Commands and starting processes used a former primary or an emptied database

Found by an independent tester (a model) who attacked wrong-database-used.md and schema-in-emptied-database.md.
Cases: `sql-command-former-primary`, `command-creates-schema-before-restore`, `start-in-outage-former-primary`,
`accepted-empty-database-never-serves`.

**How it showed.** `phasegate sql`, and a process that started in a coordinator outage, wrote to the former primary. A
read-only command broke `pg_restore`. An empty database often could not be accepted.

**Cause.** Neither had a state, so the first server was compared with itself. The schema was checked again only after a
lost connection.

**Fix.** A command takes the state from the coordinator. Without it, the command or the process asks every server of the
URL for its fence. Only `baseline` and `enforce` create the schema, and only without a coordinator. A missing function, table or column makes the store check the schema again.

**Cost.** A command waits 3 s for an absent coordinator. Open: without the coordinator, a URL that leads only to the
former primary passes.

**Tests.** `SqlWritersTest.refusesCommandInDatabaseOfAnotherCluster`,
`DatabaseRecoveryTest.admitsStartingProcessOnNewestServerOfUrl`,
`acceptsEmptyDatabaseThatReplacedSchemaBehindOpenConnections`.

The first fence now commits a heartbeat too. Since the schema waits for that fence, a backup of the first second had none,
and was refused like an empty database.
