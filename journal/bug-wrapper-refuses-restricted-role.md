# The wrapped `DataSource` refused a role without access to the schema `phasegate`

- **Found by** an independent tester (a model), from the code of the fix for wrong databases. It has no case.
- **Symptom.** `getConnection` failed with `42501` for a reporting role whose queries worked in 0.2.0.
- **Cause.** The identity check of each connection read `phasegate.heartbeats` as that role.
- **Fix.** The check runs with its owner's privileges, and is skipped for a role without `USAGE` on the schema, which can write no
  enforced table.
- **Cost.** Such a role makes one more round trip for each statement, and can query a former primary.
- **Test.** `SqlWritersTest.runsQueryOfRoleWithoutAccessToLibraryTables`. `DatabaseRecoveryTest.refusesOtherDatabaseForRoleWithoutAccessToSchema` is expected to fail.
