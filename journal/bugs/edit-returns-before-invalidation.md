# An edit without the library returned before its invalidation

- **Found by** an independent tester (a model). Case: `edit-returns-before-invalidation`.
- **Cause.** PostgreSQL runs no code between a commit and its reply, and only the coordinator can reach the cache. The protocol left a polling loop on `is_invalidated` to each client.
- **Fix.** `wait_for_invalidation` is the protocol's last step, and its return is the acknowledgement. It refuses each session that could miss the edit's rows and so return early: the edit's own
  transaction, a standby, and a snapshot above READ COMMITTED.
- **Rejected.** A procedure that commits and then waits. It fails inside a client's transaction block, which most drivers open.
- **Limit.** `08007` acknowledges nothing. DDL and `phasegate.epoch` bypass the protocol.
- **Tests.** `SqlWritersTest.invalidatesEditBeforeWaitReturns`, `refusesWaitThatCouldMissRowsOfEdit`.
