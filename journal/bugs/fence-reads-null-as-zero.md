# On PostgreSQL 18, a role that could not read the fence passed it

- **Found by** an independent tester (a model). Case: `postgres-18-fence-accepts-stale-epoch`.
- **Symptom.** A role with the schema's tables, but without the sequence `table_fence`, committed a write with a stale epoch.
- **Cause.** Three functions read `coalesce(pg_sequence_last_value(...), 0)`. NULL meant an unused sequence, until PostgreSQL 18 also returned it
  to a role without the privilege. PostgreSQL 15 raises an error.
- **Fix.** `get_minimum_epoch` is the only such read. On NULL it selects from the sequence, which gives the value or the server's error.
- **Rejected.** `SECURITY DEFINER`, whose `SET search_path` every transaction would pay for. Always selecting: it starts an executor, and needs
  `SELECT` where `USAGE` was enough.

I then read every check for a value whose absence lets it pass:

| Unknown value | It passed because | Now |
|---|---|---|
| A NULL epoch | `IF a > b` is not taken on NULL | The conditions are `(valid) IS NOT TRUE` |
| A sequence after `RESTART`, which counts as unused | The same `coalesce` | Its value is read |
| No row in `control`, as during a restore | `NOT versions <@ NULL` | Refused |
| No row in `heartbeats` | The identity check ran once for each row | Refused |
| No lease row, after a crash has emptied the unlogged tables | No lease meant no standby | Refused until the coordinator's next poll. The crash of one backend keeps the run ID, and an application's own queries never compared it |
| No visible standby, without `pg_monitor` | The same | The successor counts as [unknown](../postgres-failover.md) |

**Cost.** After a crash during a coordinator outage, an application's own queries now wait as its writes did.

**Tests.** `FenceTest.refusesRoleThatCannotReadFence`, which failed only with `PHASEGATE_POSTGRES_BIN` set to PostgreSQL 18, `refusesCheckWithUnknownValue`,
`PrimaryLeaseTest.servesNothingAfterCrashHasRemovedLease`.
