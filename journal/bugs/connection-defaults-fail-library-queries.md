# A connection's defaults failed the library's queries

Found by an independent tester (a model): `jdbc/fetch-size-fails-other-service` and `sql-command-fails-with-default-isolation`.

**Symptom.** With `defaultRowFetchSize=100`, every transaction failed with `34000` while another service changed a table with 120 partitions. With a `default_transaction_isolation` above READ COMMITTED, every `phasegate sql` failed.

**Cause.** The driver's `execSQLQuery` opens a cursor if autocommit is off, but begins no transaction, so the second fetch found no portal. The command did not set its isolation.

**Fix.** `SessionQueries` and `Pipeline` fetch all rows. The remaining calls of `execSQLQuery` read one row. The command sets READ COMMITTED.

**Cost.** One more round trip in `phasegate sql`.

**Tests.** `BuildColumnsTest.loadsMorePartitionsThanFetchSize` and `SqlWritersTest.commandIgnoresDefaultIsolationOfDatabase`. `ReferenceDatabaseTest` runs with a fetch size of 1.
