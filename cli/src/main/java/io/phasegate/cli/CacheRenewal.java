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
import java.util.Set;

/** Waits until the coordinator has dropped the cache entries of the tables that DDL has altered. */
final class CacheRenewal {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

  private CacheRenewal() {}

  static void awaitRenewal(
      Environment environment, SchemaStore table, FleetState fence, CommonOptions options) {
    Duration timeout = options.getTimeout(DEFAULT_TIMEOUT);
    long startNanos = environment.getMonotonicNanos();
    List<String> formats =
        fence.getCacheBindingsList().stream().map(CacheBinding::getTableFormat).distinct().toList();
    while (!formats.isEmpty()) {
      Set<String> alteredFormats = table.findAlteredTables(formats).join().keySet();
      formats = List.copyOf(alteredFormats);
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
