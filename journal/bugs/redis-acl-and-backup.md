# The documented Redis ACL blocked every change, and a backup every start

Found by an independent tester (a model) of the area "stores". Cases: `redis-documented-acl`,
`redis-restart-after-backup`.

**How it showed.** A change stayed `PENDING`. A restarted server was refused as a promoted replica.

**Cause.** The script called `HVALS`, which the ACL lacks. Redis 7 also sets `second_repl_offset` when a primary loads a
snapshot from after a backup.

**Fix.** The script uses `HKEYS` and `HGET`. A server counts as promoted only if this process has also run `REPLICAOF`
or received replication data. A running backup does not count as a replica.

**Cost.** None.

**Tests.** `RedisCacheTest.worksWithDocumentedAclAndNamesMissingPermission`,
`acceptsPrimaryDuringBackupAndAfterLoadingItsSnapshot`.
