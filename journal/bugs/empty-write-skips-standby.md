# An acknowledged delete was lost in a synchronous failover

- **Found by** an independent tester (a model). Cases: `repeated-delete-lost-in-failover`, `repeated-delete-after-cancel`.
- **Symptom.** A delete had an unknown outcome, its repetition was acknowledged, and the promoted synchronous standby still had the row.
- **Causes.** A commit waits for the standby only if it has a log record, and the repetition found no row. The first delete was visible because its wait had been ended: by an operator, or by the coordinator,
  which fenced one store and at once ended the waiting commits of both. For 2 s, queries could also return those commits. A fence that rose beside such a commit ended it as well.
- **Fix.** A write that may change nothing adds `Pipeline.STANDBY_WAIT`: a commit without a put, a load, a replay of dead letters and the removal of a queue. A settlement of no message and a repeated `enforce` wait afterwards.
  The wrapper adds it if a DML statement or a procedure reports no changed row. From cluster version 3 on, the server adds it for a function that a query calls to write an enforced table, and in `wait_for_invalidation`.
  A handler whose claim is a duplicate need not commit, so its consumer asks the table before it acknowledges the message; that is one more call for such a delivery.
  The coordinator fences both stores, and ends the commits once no lease has been renewed for 3 s. A fence spares a commit that waits for a standby; the step would wait for that standby anyway.

| Way to write a log record | Result |
|---|---|
| The row lock of `awaitReplication` | Concurrent commits would each create a multixact of all waiting ones, and an application's role may lack the privilege |
| A message in every commit | One more event for each transaction in a logical consumer that asks for messages |
| A message if the transaction has no ID | The unlogged lock tables assign an ID, and write no log |
| **A message if the caller has no evidence of a changed row** | Chosen. It is in a `DO` block, so that a server without a synchronous standby needs no privilege on the function |

- **Cost.** One more statement in the same round trip for those writes. In autocommit mode, one more round trip for a write with no positive update count and no recorded row, such as `INSERT ... RETURNING` on a table that is not enforced.
  A procedure that only reads now waits for the standby. The waiting commits of a former primary end 3 s later; the move to the successor takes as long as before.
- **Tests.** `CommitOutcomeTest.waitsForStandbyAfterWriteThatChangesNothing`, `fenceSparesCommitThatWaitsForStandby`, `SqlHandlerTest.acknowledgesDuplicateClaimOnlyAfterStandby`, `SqlWritersTest.writesThatChangeNoRowWaitForSynchronousStandby`, `FailoverTest.leavesReachablePrimaryWhoseSynchronousStandbyWasPromoted`.
