package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.SchemaStore;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Waits until the coordinator has dropped the cache entries of the tables that DDL has altered. */
final class CacheRenewal {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  private CacheRenewal() {}

  /** Waits for no table that still has its entry of {@code earlierStamps}. */
  static void awaitRenewal(
      Environment environment,
      SchemaStore table,
      FleetState fence,
      Map<String, String> earlierStamps,
      CommonOptions options) {
    Duration timeout = options.getTimeout(DEFAULT_TIMEOUT);
    long startNanos = environment.getMonotonicNanos();
    List<String> formats =
        fence.getCacheBindingsList().stream().map(CacheBinding::getTableFormat).distinct().toList();
    while (!formats.isEmpty()) {
      formats =
          table.findAlteredTables(formats).join().entrySet().stream()
              .filter(stamp -> !stamp.getValue().equals(earlierStamps.get(stamp.getKey())))
              .map(Map.Entry::getKey)
              .toList();
      if (!formats.isEmpty()) {
        if (environment.getMonotonicNanos() - startNanos > timeout.toNanos()) {
          throw new PhasegateException(
              ErrorCode.TIMEOUT,
              "the database has committed the command, but the coordinator has not dropped the cache entries of formats=%s within timeout=%s; it does so once it reaches the table and the cache"
                  .formatted(formats, timeout));
        }
        Futures.createDelay(environment, POLL_INTERVAL).join();
      }
    }
  }
}
