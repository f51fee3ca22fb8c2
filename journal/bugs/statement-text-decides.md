# A statement's text decided whether it had written or committed

- **Found by** an independent tester (a model), area "spring". Cases: `select-function-write-cached`,
  `select-list-repeated-after-step`, `dry-run-commits-after-rollback`.
- **Symptom.** After `SELECT function()` the cache returned the old row or stored an uncommitted one; 255 of 300 such statements
  ran twice; `--dry-run` committed what followed a `ROLLBACK`.
- **Cause.** The wrapper took each `SELECT` for a read, allowed statements after `ROLLBACK`, and lost track of semicolons after
  the label `case`.
- **Fix.** Before a hit or a fill, the transaction asks the server whether it has an ID, if a statement or an open cursor can have
  run since the last answer. Every string of several statements gets an explicit transaction. `ROLLBACK` is refused before another
  statement, in a batch and in `phasegate sql`. The lexer ends a routine's body at the `END` that follows a semicolon. A notice
  from the statement trigger was rejected: those of a cursor do not reach the statement.
- **Cost.** One round trip for the first cached read after a query in a transaction, and for a string of several queries in
  autocommit mode. A row lock counts as a write.
- **Test.** `SqlTransactionTest.missesAfterFunctionOfQueryHasWritten`, `missesAfterCursorHasWritten`,
  `runsEachQueryOfLongStringOnceAfterFenceRefusal`, `refusesStatementWithReason`;
  `SqlWritersTest.cachesNoValueThatLoaderWroteWithQuery`, `commandRefusesRollbackAndUndecodedArgument`.
