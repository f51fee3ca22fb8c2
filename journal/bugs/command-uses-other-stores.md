# Commands trusted the store sections of their cluster file

- **Found by** an independent tester (a model), area "operator". Cases: `sql-with-old-file-skips-cache`,
  `plan-without-store-sections`.
- **Symptom.** `sql` with an outdated file invalidated the former cache. With a file of only coordinators, `plan --all` and
  `residuals purge` succeeded on no record.
- **Cause.** Only a built-in node compares layouts, and an absent store counted as empty.
- **Fix.** Every command that opens the stores compares its layout with the fence of a PostgreSQL table. Without store sections
  it gets the built-in stores from the leader, and refuses a cluster with an external one.
- **Cost.** One query for each command.
- **Tests.** `BaselineCommandsTest`, `ClusterIdentityTest.discoversStoresForCommandWhoseFileHasNone`.
