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

**Tests.** `SqlTableChangeTest.holdsContractUntilServiceThatUsesTableDeclaresIt`, `UndeclaredTablesTest`. `ColumnLimitsTest` has the limits.
A function whose text names the column holds the contract by itself.

An independent tester (a model) showed that the pause outlived the rollback of the only change that dropped a column. It now ends then (`SqlTableChangeTest.endsPauseOfUndeclaredServiceWhenDroppingChangeIsRolledBack`).

**Third attempt.** Heartbeats show only SQL that has run in a process of the change's time. A tester (a model) showed an idle service that names only a partition (`idle-partition-reader-loses-column`).
So the hold that was first rejected is now the rule: a registration says whether the process has a `DataSource`, and the log keeps that service until it is retired. It holds each contract that drops a column until all its builds declare the table.
The objection, a hold forever, is answered by `declare-unused`, which is stored once for a service and a table. A heartbeat that names the table overrules it.

The flag is not part of a build, because a recorded build's manifest cannot know it, and builds are compared for equality.

**Fourth attempt.** An independent tester (a model) upgraded a cluster while a periodic service was stopped (`upgrade-forgets-undeclared-service`). It had last registered with 0.3.0, which sends no flag, so it held nothing.
The absence of the flag was taken for its negation. The log now also keeps the services that have registered *without* a `DataSource`, and any other service with a running, remembered or recorded build holds the contract.
That needs no conversion of an old snapshot, and covers a service that is recorded but has never run. Counting only builds that declare some SQL table would pass the case, and miss a service that declares only a queue.
A stopped service of 0.3.0 that declared nothing has left no record, and stays unknown until it runs (`SqlServicesTest`).

**An operator's pause** replaced the service's reason, and the leader inferred an acceptance from a pause that had ended, so `pause` and `resume` between two of its checks accepted the loss. The log now records which reason a `resume` has ended.
That replaced the leader's inference, and a new leader no longer asks again. `status` lists the pending reasons beside the current one.

Tests: `SqlTableChangeTest.holdsContractForStoppedServiceThatHasRunNoQuery`, `contractsEveryChangeOfTableThatOtherServiceIsDeclaredNotToUse`, `keepsReasonOfUndeclaredServiceThroughOperatorsPause`.
