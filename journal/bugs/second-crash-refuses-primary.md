# After a second crash, a new leader refused the real primary

- **Found by** an independent tester (a model), from the code. It has no case.
- **Symptom.** The database served nothing until `accept_data_loss()`, if it crashed again before the first heartbeat of its
  generation and the leader changed.
- **Cause.** The second crash replaced the recovery ID by which the log exempts the successor from its list of replaced servers.
- **Fix.** A suspended database keeps its earlier recovery IDs.
- **Cost.** None.
- **Test.** `DatabaseRecoveryTest.acceptsSuccessorThatCrashedAgainBeforeNewLeaderPolledIt`.
