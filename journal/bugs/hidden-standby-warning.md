# A server setting hid an unreplicated commit

Found by an independent tester (a model) of the area "clients". Cases: `hidden-standby-warning`.

**How it showed.** With `client_min_messages=error`, a commit of the JDBC wrapper whose wait for the standby was
cancelled succeeded, and a failover lost it.

**Cause.** Only a warning reports it, and only the library's own transactions set the level.

**Fix.** `check_server`, which every commit runs, sets it for the transaction.

**Cost.** None.

**Tests.** `ConnectionSafetyTest.showsWarningsOfApplicationCommitThatServerSettingHides`.
