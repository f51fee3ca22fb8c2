# `cache replace` stopped the cache while a queue shard was down

- **Found by** an independent tester (a model), area "history". Case: `cache-replace-stops-cache-during-queue-outage`.
- **Symptom.** Cache calls failed with `STALE_REPLICA_MAP` until the shard returned. By the code, a replacement in a group without
  a majority sealed the map for good.
- **Cause.** The next map was published at the completion of the seal's step, which needs every store.
- **Fix.** A new log command publishes it once a majority of each cache group has the seal. The command is refused unless such a
  majority answers. Counting evicted replicas as sealed was rejected: a wrong eviction would then allow stale reads.
- **A lost coordinator** had the same effect: see [cache-stays-sealed.md](cache-stays-sealed.md).
- **Tests.** `BarrierTest.publishesReplicaMapWhileTableShardIsUnavailable`,
  `ClusterIdentityTest.refusesCacheReplacementThatNoMajorityCouldSeal`.
