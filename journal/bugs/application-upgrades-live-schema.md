# One upgraded process migrated the schema under a running cluster

- **Found by** an independent tester (a model). Case: `application-upgrades-live-schema`.
- **Symptom.** One process with the new library started beside a cluster of the previous release. The coordinator refused it, but it had already
  migrated the schema. The coordinator's polls and every new process of the previous release then failed.
- **Cause.** The first call of any process migrated, and a starting process calls the store while it waits for the coordinator.
- **Fix.** A store may upgrade only after `raiseFence` or `getRecoveryState`, which only the coordinator's leader calls. Any other process gets
  `UNAVAILABLE` with both versions, and retries for 15 s, so it may start together with the coordinator.
- **Rejected.** A flag that each coordinator node sets at its start: one upgraded follower, which the others refuse, could then migrate.
  A check that the application is admitted: commands have no session.
- **Test.** `SchemaMigratorTest.leavesUpgradeToCoordinator`.
