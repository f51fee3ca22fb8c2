# The new primary accepted writes while a process could still read the old one

Found by an independent tester (a model) of the area "stores". Cases: `partitioned-process-former-primary`.

**How it showed.** A process that was cut off together with the primary read a value that the promoted synchronous
standby had replaced.

**Cause.** A generation waits only 100 ms for adoption, and the old primary answered reads indefinitely.

**Fix.** The coordinator's polls renew a lease in the database. Once it is 3 s old, each fenced transaction writes a log
record, so its commit waits for the synchronous standby, which a former primary no longer has. A promoted or copied
database is resumed 4 s after its generation began. This also covers a paused process.

**Rejected.** Waiting until each member has adopted the generation or is evicted. Silence evicts nobody, so one machine
that fails together with the primary would stop the whole database until an operator acts.

**Cost.** A failover takes about 3 s longer. During a coordinator outage a read costs a replicated commit, and waits
while the standby is down too. It relies on the old server's clock not standing still. Open: without a synchronous
standby, and in an application's own transaction, such a process still reads the old primary.

**Tests.** `ConnectionSafetyTest.answersNoReadWithoutCoordinatorAndStandby`.
