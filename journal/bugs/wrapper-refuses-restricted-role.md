# The wrapped `DataSource` refused a role without access to the schema `phasegate`

- **Found by** an independent tester (a model), from the code of the fix for wrong databases. It has no case.
- **Symptom.** `getConnection` failed with `42501` for a reporting role whose queries worked in 0.2.0.
- **Cause.** The identity check of each connection read `phasegate.heartbeats` as that role.
- **Fix.** The check runs with its owner's privileges, and was at first skipped for a role without `USAGE` on the schema, which could
  then query a former primary. Each fence now publishes the cluster ID and the generation in a function's body, which that role reads in `pg_proc`.
- **Rejected.** `pg_proc` for every role: a transaction with an older snapshot would not see a new generation, which it does in the sequence.
  A public grant on the sequence, which can be read by its OID: `pg_restore --no-acl` loses it.
- **Remains.** That role cannot read the lease, which changes each second.
- **Test.** `SqlWritersTest.runsQueryOfRoleWithoutAccessToLibraryTables`. `DatabaseRecoveryTest.refusesOtherDatabaseForRoleWithoutAccessToSchema`.
