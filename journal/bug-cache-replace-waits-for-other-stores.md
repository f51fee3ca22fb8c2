# `cache replace` stopped the cache while a queue shard was down

- **Found by** an independent tester (a model), area "history". Case: `cache-replace-stops-cache-during-queue-outage`.
- **Symptom.** Cache calls failed with `STALE_REPLICA_MAP` until the shard returned. By the code, a replacement in a group without
  a majority sealed the map for good.
- **Cause.** The next map was published at the completion of the seal's step, which needs every store.
- **Fix.** A new log command publishes it once a majority of each cache group has the seal. The command is refused unless such a
  majority answers. Counting evicted replicas as sealed was rejected: a wrong eviction would then allow stale reads.
- **Remains.** If the coordinator is lost between the seal and the publication, a fraction of a second, the cache stays sealed until
  it returns (`BarrierTest.cacheDoesNotStaySealedDuringCoordinatorOutage`, expected to fail). The seal would have to carry the next
  map, and clients would have to establish the majority themselves. Two designs were considered, and neither was built. A timeout that
  lifts the seal is unsafe, because a replica cannot know whether the next map was published. Clients that pass to the next map alone would
  use a replacement that has no fence with itself in the map, and so has not begun to copy.
- **Tests.** `BarrierTest.publishesReplicaMapWhileTableShardIsUnavailable`,
  `ClusterIdentityTest.refusesCacheReplacementThatNoMajorityCouldSeal`.
