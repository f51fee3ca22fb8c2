# `phasegate sql --timeout` hung while the synchronous standby was down

- **Found by** an independent tester (a model). It has no case.
- **Cause.** The option set only `statement_timeout`, which does not cover a commit's wait for a standby.
- **Fix.** The commit has the same limit as a socket timeout, and the command reports an unknown outcome. The coordinator invalidates the rows if it commits.
- **Rejected.** Cancelling the wait: it shows a commit that a failover can undo.
- **Cost.** The backend waits until the standby returns.
- **Test.** `SqlWritersTest.commandEndsAtTimeoutWhileSynchronousStandbyIsDown`.
