# The coordinator took a restarted former primary for a restore

Found by an independent tester (a model) of the area "stores". Cases: `former-primary-restart`, and K10.

**How it showed.** A generation began on the former primary, and the rows of its successor became misses.

**Cause.** A replaced server was recognized only by its run ID, and only in the leader's memory.

**Fix.** Each generation logs, in `FleetState.replaced_servers`, the last heartbeat count of the server that it leaves.
A database with that heartbeat which has not taken part in the generation is refused until `accept_data_loss()`. A
backup has a lower count, and a promotion or a dump another timeline or ID, so they still need no command.

**Rejected.** Refusing a lower timeline: it misses a primary that a restored snapshot or a logical replica has replaced,
and refuses every older backup.

**Cost.** A backup with the last heartbeat of a replaced server needs the command. So does one that is restored a second
time, if the leader changed during the first restore. Generations from before this release have no entry.

**Tests.** `DatabaseRecoveryTest.newLeaderPassesOverRestartedFormerPrimary`, `HeartbeatTest.recognizesListedServer`,
`ExternalServerStateTest`.
