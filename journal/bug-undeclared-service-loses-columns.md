# The contract dropped columns that an undeclared service used

Found by a review of the documents (a model); X39. Cases: none.

**How it showed.** A second service queried a table through its `DataSource` without declaring it. The contract did not wait, and its queries failed with `42703`.

**Cause.** The coordinator knew a table's users only from their declarations.

**Fix.** The wrapper remembers the relations that its statements name. Each heartbeat, and each confirmation of a step, lists the SQL tables among them that the build does not declare.
The leader pauses the contract of a change that drops a column, and commits no such contract while a member reports the table.

The pause is in the log, and ends only when the service declares the table or an operator resumes. Ending it with the process was rejected: a restart would contract the table before the new process had run its first query.
Refusing the statement was rejected, because it would fail the service earlier than the contract does. Holding for every service that does not declare the table would hold forever where services have tables of their own.

**Second attempt.** A tester (a model) found that the next heartbeat undid a `resume`, so a `WITH` query of the table's name held the contract forever (`resume-keeps-undeclared-pause`), and that a second
service was forgotten with its process (`second-undeclared-service-forgotten`). The leader now remembers each service for each change, pauses for one after the other, and takes a `resume` for the acceptance of the named one.
The log has every service that is still to be accepted, so a new leader also knows those that have stopped (`SqlTableChangeTest.holdsContractForSecondStoppedServiceAfterLeaderChange`). It asks again for an accepted service that still runs.

**Partitions.** A tester (a model) noted that a service that names only a partition held no contract. While a change will drop a column of a table that it does not declare, a process now loads that table's partition names
before a statement outside a transaction, once for each epoch and each new name (`BuildStatementsTest.reportsUndeclaredTableWhosePartitionStatementNames`). So it must prepare some statement during the change.

**What stays.** No evidence exists of SQL that has not run, or whose process ended before its next heartbeat or before the change. PostgreSQL has no trigger for a query, so a client without the library is not seen either.

**Cost.** One more pass over the tokens of each statement, and up to 10,000 names in a process. A service that names the table holds the contract even if it uses no dropped column.

**Tests.** `SqlTableChangeTest.holdsContractUntilServiceThatUsesTableDeclaresIt`, `UndeclaredTablesTest`. The expected failures are `ColumnLimitsTest.keepsColumnThatClientWithoutLibraryReads` and `keepsColumnThatFunctionReadsWithComputedNames`, and `SqlTableChangeTest.keepsColumnForUndeclaredServiceThatHasRunNoQuery`.
A function whose text names the column holds the contract by itself.

An independent tester (a model) showed that the pause outlived the rollback of the only change that dropped a column. It now ends then (`SqlTableChangeTest.endsPauseOfUndeclaredServiceWhenDroppingChangeIsRolledBack`).

**Open.** An independent tester (a model) showed the idle service that names only a partition on the real system (`idle-partition-reader-loses-column`). It has no test, and no fix was tried.
