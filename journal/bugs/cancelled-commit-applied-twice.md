# One update took effect twice after a cancellation

- **Found by** an independent tester (a model). Case: `cancelled-commit-applied-twice`.
- **Symptom.** Ten acknowledged increments gave 19, and refused conditional writes had their rows.
- **Cause.** A cancellation during the flush stays pending, and the server raises it when it logs the duration of `COMMIT`. The adapter took every error whose `ROLLBACK` succeeded
  for an abort, and sent the commit again.
- **Fix.** `SqlErrors.classifyCommitError`, for the library's pipeline and the wrapper's commit, and through that for the commands. An error that the server can raise after its commit record
  (classes 53, 57, 58 and XX, and the two timeouts `55P03` and `25P04`) is an abort only if the transaction block is still open, or if the error has a context. Otherwise it becomes `08007`.
- **Rejected.** A list of the classes that prove an abort: a deferred trigger can raise any SQLSTATE, so each refusal by one would have had an unknown outcome.
  `pg_xact_status` would give the exact answer, but needs the transaction's ID, which the driver discards with the results of a failed request.
- **Cost.** None without an error. A cancellation that hits `BEGIN` now has an unknown outcome too.
- **Tests.** `CommitOutcomeTest.neitherRepeatsNorRefusesCommitThatCancellationFollows`, `reportsUnknownOutcomeOfApplicationCommitThatCancellationFollows`, `refusesTransactionThatIsCancelledBeforeItsCommit`.
