# After the restore of a newer backup, a paused process was not stale

Found by an independent tester (a model). Case: `lifecycle/later-backup-accepts-stale-process`.

**Symptom.** The process had epoch 5,000,146 and the cluster 5,000,038. Its write was accepted, and invalidated a cache key of the lost history, so other processes read the replaced row.

**Cause.** The epoch's offset rises with the age of the backup, so a newer backup starts lower. A fence accepts every later epoch.

**Fix.** A table or queue shard, built-in or on PostgreSQL, refuses a request with another [lineage ID](../restore-identity.md#processes) as stale. The process repeats it once the coordinator has heard of its epoch and continued above it. An equal epoch of another lineage counts as a later one.

**Cost.** One comparison for each request, and a lookup after a cluster's first recovery.

**Tests.** `RepeatedRestoreTest.refusesProcessWithLaterEpochOfEarlierRestore`, `MemberWitnessTest`.
