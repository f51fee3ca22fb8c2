# A successor that lacked acknowledged commits resumed by itself

- **Found by** a review of the manual against the promises (a model). The manual listed it as a limit.
- **Symptom.** After a failover to an asynchronous standby, PostgreSQL's default, the cluster served again within seconds, without the acknowledged writes. An unnamed cascaded standby could pass for the direct one,
  so a cut-off process kept using the former primary.
- **Cause.** Every promotion, backup and crash got the same answer, a new generation.
- **Fix.** `SuccessorCheck` refuses each database that is not the same server or its synchronous standby, until `accept_data_loss()` or the option `acceptDataLoss`. Only a name identifies a standby.
  [postgres-successors.md](../postgres-successors.md) has the design, and what stays open.
- **Cost.** A heartbeat reads `pg_stat_replication` twice more, in the same round trips. A successor's check is one more query for each poll until its first heartbeat. The coordinator logs one entry a minute for each store.
  Restores, and failovers to an asynchronous or unnamed standby, need one command. The latter also wait for every process.
- **Tests.** `SuccessorTest`, `PostgresRecoveryTest.resumesCrashedServerUnaskedButBackupOnlyOnceLossIsAccepted`, `FailoverTest.trustsLeaseOnlyForNamedDirectStandby`.
