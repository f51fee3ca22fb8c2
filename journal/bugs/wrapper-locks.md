# The wrapper's locks stalled or broke other clients

- **Found by** an independent tester (a model), area "spring". Cases: `deferred-constraint-blocks-outbox`,
  `joined-puts-exhaust-lock-table`, `snapshot-after-restart-never-commits`.
- **Symptom.** Unrelated commits waited and deadlocked; 12,850 joined puts exhausted the server's lock table; a commit held its
  locks for 35 s and failed.
- **Cause.** The outbox counter was locked before the deferred constraints ran. Key locks were limited for each call, not for the
  transaction. A fixed snapshot never sees the coordinator resume the database.
- **Fix.** Deferred constraints run before the counter is locked, also in the library's own commits. A long transaction is refused
  further key locks once the lock table has its guaranteed size; lock IDs are CRC-32C instead of `hashCode`. Such a snapshot fails
  at once with `40001`. The first attempt took the format's lock after 1,000 keys, and two imports deadlocked on that upgrade
  (`concurrent-imports-deadlock`). Taking no lock was rejected: the revisions of a deleted key could then fall.
- **Cost.** With default settings, a transaction of single puts is refused after about 6,400 rows.
- **Test.** `SqlTransactionTest.commitsMessageWhileOtherCommitWaitsForDeferredConstraint`,
  `refusesJoinedWritesBeforeLockTableIsFull`, `blocksNoOtherKeyDuringLongJoinedImport`,
  `failsCommitWhoseSnapshotPrecedesResumption`.
- **Failed attempt.** `SET CONSTRAINTS ALL IMMEDIATE` before the insertion also made the constraints immediate inside deferred
  triggers (`enqueue-makes-constraints-immediate`). The messages now go to an unlogged table, from which a deferred trigger moves
  them, at the cost of one more insertion and deletion each. `keepsConstraintsDeferredInCommitWithMessages` tests it.
