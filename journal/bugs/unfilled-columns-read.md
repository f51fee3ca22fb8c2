# Queries read unfilled columns

Found by an independent tester (a model), area columns. Case: `resumed-build-reads-unfilled-column`. The documents admitted two more triggers (K2, K3).

## How it showed

A new build read NULL from a `NOT NULL` column: after it had slept through a rollback, after the restore of a backup from a backfill, and in a partition that was attached later.

## Cause

A query passes no fence, so it relied on the process's copy of the state. `ATTACH PARTITION` fires no trigger.

## Fix

- The wrapper asks the database whether the attempt that its state names is backfilled, before a statement and after its result. An answer holds for 500 ms on one connection, and
  the coordinator waits as long after a rollback. Once no rollback is possible it holds for the connection's life, because a restore ends every connection.
- From the end of the backfill, a partitioned table has a check that passes for its partitions, and for another table only if its rows are converted. `ATTACH PARTITION` requires that check.

Temporary column names during the backfill were considered. They need no query, but a paused process would still read a corrected change's values, and operators could not watch the columns fill.

## Cost

Two queries for each connection and 500 ms until the contract, and one pair for each new connection afterwards. A table that is created for `ATTACH PARTITION` needs `INCLUDING CONSTRAINTS`.

## Tests

`SqlTableChangeTest.returnsNoUnfilledColumnAfterRestoreWhileCoordinatorIsDown`, `ColumnReadinessTest`, `ColumnLossTest.attachesOnlyPartitionWhoseRowsHaveBothVersions`. `refusesContractUntilAttachedPartitionIsConverted` now drops the check first.

## Second attempt

A default passed the first check, which tested only for NULL (`attached-partition-reads-default`, found by a second tester, a model). It now also requires that one version follows from the other.

## Third attempt

Two gaps of K3 remained. A role without access to the schema skipped the check; it now reads a copy of the stages from a function's body in `pg_proc`, which a trigger maintains.
A comment was rejected because a restore can omit it, and a grant because it would open the schema's functions to every role.
After the contract an answer held for the connection's life, which a pooler or `pg_restore --clean` extends past a restore. It now always expires, so those two queries are a lasting cost.
Tests: `ColumnReadinessTest.refusesUnfilledColumnsForRoleThatCannotReadSchema`, `refusesRestoredColumnsOnConnectionThatStaysOpenAfterContract`.

## Fourth attempt

A pooler that switched to a restored server within 500 ms of a check passed queries for the rest of that time. Behind a pooler, which is recognized by its process ID, each result is now checked.
That costs one more round trip for each query of a build whose table has an added column, also after the contract.
The check at first also followed a `SHOW`, and so took the transaction's snapshot: an independent tester (a model) showed that `SET TRANSACTION` failed, and that `LOCK TABLE` came too late (`pooler-check-precedes-set-transaction`).
A string that takes no snapshot is no longer checked (`StatementTaggerTest.recognizesStringThatTakesNoSnapshot`).
Test: `ColumnReadinessTest.refusesResultOfPoolerWhoseServerIsRestoredDuringLease`.

A direct connection ends with its server, and keeps the lease. It outlives only a restore into the running database, which would have to drop and reload the table within those 500 ms
(`refusesColumnsThatAreRestoredDuringLease`, an expected failure). The check after each result would close that too, at a round trip for every query of every application.

## Fifth attempt

| Option | Result |
|---|---|
| Fill under a temporary name, and rename at the end | The planned fix. A [logical subscriber](subscriber-misses-backfill.md) would get the backfill under that name, and so lose it. A backup of a rolled-back attempt would still be read. Not built. |
| Check after each result | A round trip for every query, also after the contract |
| A shorter lease | No bound, because nothing limits how fast a restore is |
| A waiting check on the application's table during the backfill | Covers a restore in any order, but needs one more scan to become valid, and `LIKE` and `ATTACH PARTITION` inherit it |
| **The restore waits for the leases** | Chosen |

A restore evaluates the checks of each table that it loads, and creates the triggers afterwards. The check of `phasegate.schema_version` sleeps for 600 ms if it finds no trigger, under an advisory lock. A connection that
finds that lock takes no lease. So every lease has ended when a restore commits. The lock is needed for the roles that read the stages from `pg_proc`, whose query does not wait for the restore.

Each restore takes 0.6 s longer. Without `--single-transaction`, a table can be visible before that check has run: a query can then see it empty or unfilled for the rest of its lease.
Tests: `ColumnReadinessTest.refusesColumnsThatAreRestoredDuringLease`, which is no longer an expected failure, and `takesNoLeaseWhileRestoreAwaitsItsCommit`.
