package io.phasegate.client.cache;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Sharding;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.EntryAddress;

/** The replicas that hold one key under one replica map. */
final class ReplicaGroup {
  final Environment environment;
  final CacheStore store;
  final long generation;
  private final String format;
  private final String key;
  private final int firstShard;

  ReplicaGroup(
      Environment environment,
      CacheStore store,
      CacheReplicaMap replicaMap,
      String format,
      String key) {
    store.adoptReplicaMap(replicaMap);
    this.environment = environment;
    this.store = store;
    this.format = format;
    this.key = key;
    this.generation = replicaMap.getGeneration();
    this.firstShard =
        store.getReplicaCount()
            * Sharding.getShard(key, store.getShardCount() / store.getReplicaCount());
  }

  int getShard(int replicaIndex) {
    return firstShard + replicaIndex;
  }

  EntryAddress getAddress(int replicaIndex) {
    return EntryAddress.newBuilder()
        .setShard(getShard(replicaIndex))
        .setGeneration(generation)
        .setFormat(format)
        .setKey(key)
        .build();
  }
}
