# After a restart of PostgreSQL, the retries of 24 sessions locked the coordinator out

Found by an independent tester (a model), under a light load with default settings. Case: `postgres-restart-locks-out-coordinator`.

**Symptom.** The server waited for the coordinator's check, and the coordinator's logins failed with `53300` until the applications were stopped.

**Cause.** The pending calls occupied all 8 threads of each session, and each refused call kept its connection in use. 13 sessions fill `max_connections=100`.

**Fix.** `LoginLimiter`. A pool closes its connections after `PG007`. After that or a failed login, the error stands for all calls during a backoff of 100 ms to 1 s, with jitter, and one login then probes.
The pool's limit restarts at 1 and doubles every 500 ms, also after a suspension. The coordinator's pool has no limit.

| Option | Outcome |
|---|---|
| Only close the connection | The threads then log in continuously, and take each slot before the coordinator |
| Only the probe | The backlog opens 192 connections when the server resumes, and holds 100 of them for up to a minute |
| A reserved connection | It needs PostgreSQL 16 or a superuser, and a role that applications lack |
| A dynamic `maxTotal` in the pool library | It logs in on the thread that returns a broken connection if others wait, past the backoff |

The options were judged by reading. An application's own pool is not limited.

**Related.** Consumers' error listeners got `PG006` after a crash, because the wait for messages has no epoch, and so does not pass through the retries of `OperationRunner`.
The adapter now repeats every call without an epoch while the store is suspended. Sending that wait through the runner would hold an epoch for a whole long poll, and fix only one caller.

**Tests.** `LoginLimiterTest`, `ServerUseTest.holdsNoConnectionWhileServerWaitsForCoordinator`, `DatabaseRecoveryTest.repeatsCallWithoutEpochUntilSuspensionEnds`.
