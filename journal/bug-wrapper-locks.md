# The wrapper's locks stalled or broke other clients

- **Found by** an independent tester (a model), area "spring". Cases: `deferred-constraint-blocks-outbox`,
  `joined-puts-exhaust-lock-table`, `snapshot-after-restart-never-commits`.
- **Symptom.** Unrelated commits waited and deadlocked; 12,850 joined puts exhausted the server's lock table; a commit held its
  locks for 35 s and failed.
- **Cause.** The outbox counter was locked before the deferred constraints ran. Key locks were limited for each call, not for the
  transaction. A fixed snapshot never sees the coordinator resume the database.
- **Fix.** Deferred constraints run before the counter is locked, also in the library's own commits. A transaction takes up to
  1,000 key locks and then the format's; lock IDs are CRC-32C instead of `hashCode`. Such a snapshot fails at once with `40001`.
  Taking no lock beyond the bound was rejected: the revisions of a deleted key could then fall.
- **Cost.** Other library writes of a format wait for a transaction that has written over 1,000 rows.
- **Test.** `SqlTransactionTest.commitsMessageWhileOtherCommitWaitsForDeferredConstraint`,
  `boundsLocksOfJoinedWritesAndBlocksNoOtherKeyBelowBound`, `failsCommitWhoseSnapshotPrecedesResumption`.
