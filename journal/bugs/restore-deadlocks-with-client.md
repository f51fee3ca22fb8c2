# `pg_restore --clean` lost a deadlock against a running client

- **Found by** one CI run of `PostgresRecoveryTest.hidesLostRowsAndRepeatsNoCounterAfterDumpIsRestored`.
- **Cause.** Each transaction of the library read `phasegate.heartbeats` first, as in 0.2.0, and the restore locks tables in reverse
  order of their names. The session whose `deadlock_timeout` ends first is aborted.
- **Fix.** A restore drops policies before triggers, constraints and tables, and `phasegate.schema_version` has one. Each transaction of the library now locks that table
  first, so one of the two waits while it holds nothing. The CI test no longer raises `deadlock_timeout`.
- **Rejected.** A lock timeout below `deadlock_timeout`: a slow transaction can still close the cycle, and every long lock wait would lose its position.
  The same lock in an application's commit: its transaction already holds other tables.
- **Remains.** The restore drops the policies of a later schema, such as `public`, even earlier, in an order that only `pg_dump` decides. No single first lock precedes them all
  (`DumpRestoreTest.restoreSurvivesConcurrentTransactionOnTableWithPolicy`, expected to fail). An application's own SQL can deadlock with a restore as it does without Phasegate.
- **Cost.** One function call and one fast-path lock in each transaction.
- **Test.** `DumpRestoreTest.restoreSurvivesConcurrentTransaction` runs the real `pg_restore`. It replaces a test that took the restore's locks by hand and omitted the first.
