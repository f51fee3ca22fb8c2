# A write in Hibernate's after-commit callback was acknowledged and lost

- **Found by** an independent tester (a model), area "clients". Case: `hibernate-post-commit-enqueue-lost`.
- **Symptom.** On a pool with `auto-commit=false`, an enqueue or a put in a `POST_COMMIT` listener was never stored.
- **Cause.** Hibernate runs those callbacks inside Spring's commit, before Spring reports the completion. The call joined a new transaction of the connection, which the pool rolled back.
- **Fix.** A transaction also counts as completed once the Hibernate session that holds its connection has no JDBC transaction. The call then commits by itself.
- **Failed attempts.** Both missed the callbacks of a rollback: the session still reports its transaction as in progress, and the connection need not have seen a `rollback`.
- **Cost.** None.
- **Test.** `StarterTest.commitsWriteOfHibernateCallbackThatFollowsTransaction`.
