# SQL that works without Phasegate failed

- **Found by** an independent tester (a model), area "spring". Cases: `native-call-out-parameter`,
  `migration-fails-after-enforce`.
- **Symptom.** `CALL p(?, ?)` had no OUT parameter. `ALTER TABLE` after an `UPDATE` failed with "pending trigger events".
- **Cause.** Driver 42.7.11 recognizes a call by its first word, which was the version comment. The triggers that record changed
  rows are deferred.
- **Fix.** The comment follows `call`. Before DDL, the wrapper makes those triggers immediate for the rest of the transaction, and
  reads their rows by label after the commit. A deferred trigger on an empty table still refuses a commit without the fence check.
- **Cost.** One round trip before each DDL statement in a transaction, and one after its commit.
- **Test.** `StatementTaggerTest.keepsCallAsFirstWord`, `SqlTransactionTest.altersTableAfterWritingItInOneTransaction`.
- **Failed attempt.** A claim after the DDL replaced the label (`claim-after-ddl-skips-invalidation`). The wrapper now reads the
  label again after a claim; `invalidatesRowsThatFollowSchemaChangeAndClaim` tests it.
- **Later leads.** The same error followed `SET CONSTRAINTS ALL DEFERRED`, and came from a procedure. Each DDL statement now makes the triggers immediate again, and a
  `CALL` counts as DDL if its procedure's text has some, at the cost of one catalog query. Counting every `CALL` was rejected: it would add three round trips and a write.
  DDL in a function that a `SELECT` calls still fails after a write. Test: `altersTableInProcedureOrAfterDeferringAllConstraints`.
