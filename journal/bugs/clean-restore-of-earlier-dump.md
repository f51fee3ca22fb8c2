# `pg_restore --clean` of an earlier dump left the database unusable (partly open)

Found by an independent tester (a model), area operator. Case: `clean-restore-of-earlier-dump`.

**How it shows.** A dump from before an upgrade or a new format is restored into the same database. With `--single-transaction`, `pg_restore` fails and changes nothing. Without it, `pg_restore` reports errors, and the database refuses calls.
After an upgrade, the cache also keeps the replaced rows. After a new format, `status` showed no cause.

**Cause.** `--clean` drops only the objects that the dump has, and restores the earlier catalog. The migration then finds its functions, or the fence finds the new format's table, and fails. Only a change's blockers showed a failure of the fence.

**Fix.** A store's error in `status` now includes the failure of its fence. The manual restores such a dump into an empty database.

The cache kept its entries because the failed migration preceded the heartbeat, so no generation began. If an upgrade fails, the coordinator now asks whether the tables are a copy:
`get_copy_id()` differs from that of the last heartbeat, or `heartbeats` exists beside a version of 0.1.0, whose dump does not drop it. It then reports the store as suspended, and the generation suspends the table-backed entries.
Reporting every failed upgrade that way was rejected: a refused upgrade of an intact database would write a generation to the coordinator's log.

**What stays.** The restore is partial, and the library cannot complete it safely. Using the remaining table would serve rows from after the dump beside rows from its time. Dropping it would delete the only copy of those rows without the operator's consent.
Migrations that tolerate existing objects would likewise accept a schema of two releases. None of these was built.

**Cost.** None.

**Tests.** `BarrierTest.addsFailureOfFenceToStoreError`, `DumpRestoreTest.suspendsCacheEntriesAfterCleanRestoreOfEarlierRelease`. `DumpRestoreTest.restoresDumpFromBeforeFormatIntoSameDatabase` is an expected failure.
