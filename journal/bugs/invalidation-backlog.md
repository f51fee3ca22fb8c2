# A backlog of invalidations exhausted the heap of the coordinator, and then of applications

Found by an independent tester (a model), area history. Case: `invalidation-backlog-crashes-coordinator`.

**Symptom.** Bulk writes during a cache outage ended the coordinator with `OutOfMemoryError`. Idle applications then replayed the same backlog, and ended too.

**Cause.** The replay started one retrying call for each listed key: 8 MiB of keys for each shard, and no limit on PostgreSQL.

**Fix.** Both stores end a listing at 1 MiB. A shard invalidates 1,000 keys at a time, a process runs four larger replays at once, and a shard that cannot replay lists nothing.

A backlog of single keys then shrank by only 1,000 a second, so a crashed writer's invalidation waited long behind it. A shard with one of the four permits now replays up to 25 listings for each poll.

**Cost.** The other shards replay at most 1,000 keys a second. While one cache group is down, each batch waits for its timeout before the next starts.

**Tests.** `InvalidationReplayTest`, `TableConformance.endsListingOfInvalidationsAtSizeLimit`.
