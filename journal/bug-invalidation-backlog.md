# A backlog of invalidations exhausted the heap of the coordinator, and then of applications

Found by an independent tester (a model), area history. Case: `invalidation-backlog-crashes-coordinator`.

**Symptom.** Bulk writes during a cache outage ended the coordinator with `OutOfMemoryError`. Idle applications then replayed the same backlog, and ended too.

**Cause.** The replay started one retrying call for each listed key: 8 MiB of keys for each shard, and no limit on PostgreSQL.

**Fix.** Both stores end a listing at 1 MiB. A shard invalidates 1,000 keys at a time, a process runs four larger replays at once, and a shard that cannot replay lists nothing.

**Cost.** A shard's backlog shrinks by about 1 MiB of keys a second. While one cache group is down, each batch waits for its timeout before the next starts.

**Tests.** `InvalidationReplayTest`, `TableConformance.endsListingOfInvalidationsAtSizeLimit`.
