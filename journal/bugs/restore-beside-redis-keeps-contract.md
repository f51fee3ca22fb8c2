# A restore beside a running cache kept a later contract

Found by an independent tester (a model). Case: `lifecycle/restore-beside-redis-keeps-contract`.

**Symptom.** Only version 2 was live, and every restored row had version 1.

**Cause.** The recovered coordinator adopted the highest fence of any store, which was that of the Redis server.

**Fix.** If a table or queue was restored with the coordinator, it takes only the epoch and the replica map of a cache's fence, and for Redis raises the map's generation, so that it drops its entries. The built-in cache treats those of an unknown version as misses.

**Cost.** The unfinished changes are paused instead of held, as after any fence above the backup's.

**Rejected by reasoning.** Passing the epoch as a witnessed one would keep the holds, but the log command of 0.4.0 then cannot raise the map's generation above the server's.

**Tests.** `RepeatedRestoreTest.keepsBackupsVersionsBesideCacheWithLaterFence`, `FenceSurveyTest`.
