# The new primary accepted writes while a process could still read the old one

Found by an independent tester (a model) of the area "stores". Cases: `partitioned-process-former-primary`.

**How it showed.** A process that was cut off together with the primary read a value that the promoted synchronous
standby had replaced.

**Cause.** A generation waits only 100 ms for adoption, and the old primary answered reads indefinitely.

**Fix.** The coordinator's polls renew a lease in the database. Once it is 3 s old, each fenced transaction writes a log
record, so its commit waits for the synchronous standby, which a former primary no longer has. A promoted or copied
database is resumed 4 s after its generation began. This also covers a paused process.

That left out asynchronous standbys and an application's own SQL. The lease now also records how many physical standbys
the coordinator has seen. Once it expires, the server refuses the library's calls until a probe record has reached that
many; a standby that receives it was not promoted when it was written. The wrapped `DataSource` checks the lease before
and after each transaction. A second step was needed because no function flushes the log inside a transaction.

**Rejected.** Waiting until each member has adopted the generation or is evicted. Silence evicts nobody, so one machine
that fails together with the primary would stop the whole database until an operator acts.

**Failed attempts.** Counting WAL senders counted a standby twice after it reconnected (`reconnected-standby-stops-traffic`);
now only a sender counts whose position has advanced between two polls. Remembering a departed standby for 10 minutes
made maintenance on it stop traffic in a later coordinator outage (`stopped-standby-stops-traffic`). With 10 s, a standby
that left earlier and is then promoted is like a backup.

**Cost.** A failover takes about 3 s longer. Traffic stops during a coordinator outage if a standby is down, lags by 3 s
in receiving the log, or left in the 10 s before. Otherwise an outage delays calls by a probe every 3 s. A pooled
connection in use makes two more round trips every 3 s. It relies on the old server's clock not standing still.

**The former primary cannot notice the rest.** A primary can be replaced by a backup, a cascaded standby, or one that attached
after the last poll. The cut-off process and primary then receive exactly the messages that they would during a
coordinator outage, in which P8 requires them to serve, so they serve here too. A role without `pg_monitor` sees no
standby. In these cases [the successor waits](../postgres-failover.md).

**Tests.** `ConnectionSafetyTest.answersNoReadWithoutCoordinatorAndStandby`, `PrimaryLeaseTest`,
`SqlWritersTest.runsSqlWithoutCoordinatorOnlyUntilStandbyIsPromoted`.
