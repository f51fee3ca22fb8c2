package io.phasegate.internal.client.maintenance;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.StoreKind;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A recurring job of which at most one run is in progress. Thread-safe. */
final class ExclusiveJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExclusiveJob.class);

  private final String description;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile @Nullable String failure;

  ExclusiveJob(String description) {
    this.description = description;
  }

  /** Returns the failure of the latest run, as an error of {@code shard} of {@code store}. */
  Optional<StoreError> findError(StoreKind store, int shard) {
    return Optional.ofNullable(failure)
        .map(
            message ->
                StoreError.newBuilder()
                    .setStore(store)
                    .setShard(shard)
                    .setMessage(message)
                    .build());
  }

  boolean isRunning() {
    return running.get();
  }

  /** Starts {@code run} unless a run is in progress. Logs the first of consecutive failures. */
  void startIfIdle(Supplier<CompletableFuture<?>> run) {
    if (!running.compareAndSet(false, true)) {
      return;
    }
    CompletableFuture.allOf()
        .thenCompose(unused -> run.get())
        .whenComplete(
            (result, error) -> {
              String message =
                  error == null
                      ? null
                      : description
                          + " failed and will be repeated: "
                          + PhasegateException.from(error).getMessage();
              if (message != null && failure == null) {
                LOGGER.warn("{}", message);
              }
              failure = message;
              running.set(false);
            });
  }
}
