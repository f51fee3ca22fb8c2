# A Spring transaction of another database committed the outer one

- **Found by** an independent tester (a model), from the code. It has no case.
- **Symptom.** The outer transaction's manager was not a bean. A write in the inner one's after-commit callback committed the outer one's SQL, which then survived its rollback.
  In the reverse nesting, a write that followed the inner commit was acknowledged and lost.
- **Cause.** A starting transaction claimed each bound connection that had no recorded completion. And any Hibernate session in a transaction made each such connection count as open.
- **Fix.** A connection that is bound before a transaction begins keeps the state that it had then, unless the manager adopts it. Only the session that holds a connection speaks for it.
- **Cost.** None.
- **Tests.** `StarterTest.leavesOuterTransactionOpenAfterCommitOfOtherDatabase`, `commitsWriteAfterInnerTransactionBesideSessionOfOtherDatabase`, `joinsEachTransactionOnConnectionThatApplicationHasBound`.
