package io.phasegate.simulator.random;

import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and writes of rows and cache entries. A few keys get most of the operations. */
final class KeyValueTraffic {
  private static final int HOT_KEY_COUNT = 3;

  /** A cache-only entry that is written before the faults, and that only the backfill converts. */
  private static final String COLD_KEY = "cold";

  private static final List<String> KEYS =
      IntStream.range(0, 16).mapToObj(index -> "key-" + index).toList();

  private final RunContext run;
  private final Checkers checkers;
  private final Map<String, WriteHistory> histories = new HashMap<>();

  KeyValueTraffic(RunContext run, Checkers checkers) {
    this.run = run;
    this.checkers = checkers;
  }

  String drawKey() {
    return run.drawElement(run.drawBoolean(0.6) ? KEYS.subList(0, HOT_KEY_COUNT) : KEYS);
  }

  void accessRow(Application application, String key) {
    Table<Payload> table = application.accounts;
    Payload value = application.build.createPayload(run.generateId());
    switch (run.random.nextInt(20)) {
      case 0 -> trackRowWrite(application, key, null, table.deleteAsync(key));
      case 1, 2 -> trackRowWrite(application, key, value, table.updateAsync(key, row -> value));
      case 3, 4, 5, 6 -> trackRowWrite(application, key, value, table.putAsync(key, value));
      case 7, 8, 9, 10 -> readRow(application, key);
      default -> readThroughCache(application, run.drawElement(application.accountCaches), key);
    }
  }

  void accessEntry(Application application, String key) {
    Payload value = application.build.createPayload(run.generateId());
    switch (run.random.nextInt(10)) {
      case 0 -> trackEntryWrite(application, key, null, application.logins.deleteAsync(key));
      case 1, 2, 3, 4 ->
          trackEntryWrite(application, key, value, application.logins.setAsync(key, value));
      default -> readEntry(application, key);
    }
  }

  void writeAllKeys(Application application) {
    checkers.trackWrite(
        application,
        "entryWrite",
        application.logins.setAsync(COLD_KEY, application.build.createPayload(1)));
    for (String key : KEYS) {
      Payload value = application.build.createPayload(run.generateId());
      trackRowWrite(application, key, value, application.accounts.putAsync(key, value));
      trackEntryWrite(application, key, value, application.logins.setAsync(key, value));
    }
  }

  void readAllKeys(Application application) {
    for (String key : KEYS) {
      readRow(application, key);
      application.accountCaches.forEach(cache -> readThroughCache(application, cache, key));
      readEntry(application, key);
    }
  }

  /** Expects a hit, unless two replicas were restarted or may have been left out of a contract. */
  void readColdEntry(Application application) {
    long affectedReplicaCount =
        checkers
            .fleet
            .streamParticipants()
            .filter(
                node ->
                    node.process.isKilled()
                        || node.everPaused
                        || checkers.partitions.wasEverCutFromCoordinator(node.process.getHost()))
            .map(node -> node.process.getHost())
            .filter(NodeGroups::isCacheHost)
            .distinct()
            .count();
    if (affectedReplicaCount > 1) {
      return;
    }
    checkers.trackRead(
        application,
        "coldEntryRead",
        application.logins.getAsync(COLD_KEY),
        result ->
            run.checkProperty(
                Property.P2,
                result instanceof ReadResult.Value,
                () -> "the changes lost the cache-only entry of key=" + COLD_KEY));
  }

  private void trackRowWrite(
      Application application,
      String key,
      @Nullable Payload value,
      CompletableFuture<WriteResult> operation) {
    WriteHistory.Write write = getHistory(Build.ACCOUNT, key).startWrite(value);
    checkers
        .trackWrite(application, "rowWrite", operation)
        .thenAccept(result -> write.recordResult(result, /* ordersByRevision= */ true));
  }

  private void trackEntryWrite(
      Application application,
      String key,
      @Nullable Payload value,
      CompletableFuture<WriteResult> operation) {
    WriteHistory.Write write = getHistory(Build.LOGIN, key).startWrite(value);
    write.hasEnded = () -> operation.isDone() || application.participant.process.isKilled();
    checkers
        .trackWrite(application, "entryWrite", operation)
        .thenAccept(result -> write.recordResult(result, /* ordersByRevision= */ false));
  }

  private void readRow(Application application, String key) {
    checkers.trackRead(
        application,
        "rowRead",
        application.accounts.getAsync(key),
        checkers.durability.startRowRead(key, getHistory(Build.ACCOUNT, key)));
  }

  private void readThroughCache(
      Application application, ReadThroughCache<Payload> cache, String key) {
    CompletableFuture<ReadResult<Payload>> read =
        cache
            .lookUpAsync(key)
            .thenApply(
                lookup -> {
                  run.incrementCount(lookup.cacheHit() ? "cache.hits" : "cache.misses");
                  return lookup.result();
                });
    checkers.trackRead(
        application,
        "cachedRowRead",
        read,
        checkers.cache.startRowRead(key, getHistory(Build.ACCOUNT, key)));
  }

  private void readEntry(Application application, String key) {
    checkers.trackRead(
        application,
        "entryRead",
        application.logins.getAsync(key),
        checkers.cache.startEntryRead(Build.LOGIN + "/" + key, getHistory(Build.LOGIN, key)));
  }

  private WriteHistory getHistory(String format, String key) {
    return histories.computeIfAbsent(format + "/" + key, unused -> new WriteHistory(run));
  }
}
