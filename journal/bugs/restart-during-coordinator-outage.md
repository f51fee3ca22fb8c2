# A PostgreSQL server that restarts during a coordinator outage serves nothing (open)

- **Found by** a review of the documents (K21). It has no case.
- **Cause.** A started server waits until the coordinator has compared its heartbeat.
- **Why no fix is possible.** Take two histories. In one, the server stops cleanly and restarts. In the other, its files are copied at that
  stop, it restarts and acknowledges writes, the coordinator fails, and the copy is started at its address. The server has the same files in
  both, and a process that has just started knows nothing else. Serving it in the first history therefore serves it in the second, where
  revisions and sequences repeat and the cache has rows that the table lacks. Only a new generation repairs that, and only the coordinator starts one.
- **Rejected.** A running process as the witness: it knows its own writes, and not those of the others. A standby as the witness: it can
  have been copied with the server.
- **Nor for a standby that fails during the outage.** The primary and its processes then hear from neither the standby nor the coordinator, exactly as when a partition
  separates them from both and the standby is promoted. Serving in the first case loses acknowledged writes in the second.
- **Tests.** `KnownIssuesTest.servesAfterCleanRestartWithoutCoordinator` and `PrimaryLeaseTest.servesWithoutCoordinatorAfterStandbyHasFailed` are expected to fail.
