# A pool or a connection escaped the wrapper

- **Found by** an independent tester (a model), area "spring". Cases: `early-pool-enqueue-not-joined`,
  `unwrapped-commit-accepted`.
- **Symptom.** A rolled-back transaction sent its message; a commit on the metadata's connection left a stale entry.
- **Cause.** The starter opened a session without a pool if the bean existed before its post-processor. Metadata and result sets
  returned unwrapped objects, and the epoch in the comment of a statement prepared in autocommit mode let any commit pass.
- **Fix.** The start fails for an unwrapped pool, and an alias names the pool too. Metadata and result sets return the wrappers.
  Such a statement's epoch is cleared after it runs in a transaction. An autocommit statement whose result the driver rejects is
  also invalidated.
- **Cost.** A reflective call for each method of a result set. One round trip for a statement that was prepared in autocommit mode
  and runs in a transaction.
- **Test.** `StarterTest.refusesPoolThatExistsBeforeWrapper`;
  `SqlTransactionTest.refusesUnwrappedCommitOfStatementPreparedInAutocommitMode`, `returnsWrappersFromMetadataAndResultSet`,
  `invalidatesAutocommitStatementWhoseResultDriverRejects`.
