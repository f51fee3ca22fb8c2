# A query used an outdated column list

Found by independent testers (models): `jdbc/rollback-exposes-hidden-columns`, `lagging-standby-exposes-dropped-column`, `simple-jdbc-insert-fails-after-contract` and `paused-process`.

| Symptom | Cause | Fix |
|---|---|---|
| For 1 s after one of two changes ended, `SELECT *` returned the other's column | Hiding required every column of a cached list | It requires only the build's columns, also for the fields of a function's result |
| A lagging standby showed a dropped column | The process forgot a change once any connection had seen the drop | Each connection asks its own server (`ChangeTracker`) |
| `SimpleJdbcInsert` failed after the contract | `DatabaseMetaData.getColumns` listed every version's columns | `CatalogColumns` removes them |
| A process that was paused across the start or the contract got rows with other columns | A query passes no fence, and an old build checked nothing | `NewerColumns` asks whether the database is ahead, before the adaptation and after the statement |

**Failed attempts.** The prototype had four holes, all found by reading:

- It judged a result by the process's state after the query, and cached the verdict. A process that learned of the change during the statement, or whose other thread did, accepted an unadapted result.
  The lease now holds the database's answer, and each statement is judged by the state of its own adaptation. So that a healthy long query is not refused, it is first adapted again, and passes if its text is the same.
- It checked no write in an open transaction.
- It would have refused a cut-off process that had learned the state from a fence, because the adapter never got that state.
- A tracker for each connection forgot the names of a rolled-back change, which a role without access to the plans cannot read.

Waiting one lease before the DDL does not bound a standby's lag, and a lease for each connection multiplies the queries by the pool's size.

**Cost.** A process that declares a SQL table sends one more query at most twice a second, and so does each of its standby connections. Each connection sends two queries in each epoch, where the process did.

**Open.** A process that is cut off but not paused trusts its answer for 500 ms (`BuildColumnsTest.findsContractDuringLease`). Closing that needs a second query after each result of every old build.
A proxy that moves one connection from a primary to a lagging standby also defeats the tracker.

**Tests.** `BuildColumnsTest`, `SqlWritersTest.refusesResultAndWriteOfProcessThatHasMissedChange`, and `PreparedStatementChangeTest.listsOnlyColumnsOfBuildInMetadata` and `returnsResultOfOtherTableFromQueryThatSpansChange`.
