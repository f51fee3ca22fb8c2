# `pg_restore --clean` lost a deadlock against a running client

- **Found by** one CI run of `PostgresRecoveryTest.hidesLostRowsAndRepeatsNoCounterAfterDumpIsRestored`.
- **Cause.** Each transaction of the library reads `phasegate.heartbeats` first, as in 0.2.0, and the restore locks tables in reverse
  order of their names. The session whose `deadlock_timeout` ends first is aborted, and both had the default.
- **Why the library cannot prevent it.** The restore can lock any table before `heartbeats`, and only a superuser can set that timeout.
- **Workaround, not a fix.** The documented restore, and the test's, has a timeout of one minute. The library's transaction yields within 1.5 s and repeats.
  No assertion changed, but that eases the test, so `KnownIssuesTest.restoreSurvivesConcurrentWrite` shows the deadlock, and is expected to fail.
