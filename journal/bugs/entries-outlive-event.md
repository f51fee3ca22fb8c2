# Cache entries outlived an event that could have changed their rows

Found by independent testers (models) of the areas "spring", "stores" and "operator". Cases:
`table-rewrite-stale-cache`, `cascaded-standby-cache`, `restore-after-clean-restart`,
`secret-reference-hides-cache-change`, `upgrade-serves-cached-rows-before-enforce`.

**How it showed.** The cache returned a value that the table did not have.

**Cause.** A rewrite fires no trigger. Any promotion beside a synchronous standby counted as lossless. A clean stop of a
copy hid its crash recovery. The layout held the text of a secret reference. The upgrade kept the entries of 0.1.0.

**Fix.** A rewrite changes the table's stamp, and no table has one after the upgrade (enforce-keeps-entries.md).
Every promotion drops the entries. The heartbeat stores the time of the statistics' reset, which must be unchanged. The
leader logs a digest of the resolved Redis addresses: another one empties the cache, and a process with another one is
refused.

**Rejected.** Resolving references in the layout: table nodes and most commands do not have the secret.

**Cost.** A synchronous failover, `VACUUM FULL` and the upgrade drop table-backed entries. A rewrite by another client
than `phasegate sql` is noticed after about a second, because only a superuser can create an event trigger.

**Tests.** `SqlWritersTest.dropsEntriesOfRewrittenTable`, `HeartbeatTest`,
`DatabaseRecoveryTest.suspendsBackupThatWasStoppedCleanlyAfterItsRecovery`, `ExternalServerStateTest`,
`RedisCacheTest.refusesProcessWhoseServersDifferFromThoseOfCoordinator`.
