package io.phasegate.client.maintenance;

import io.phasegate.core.PhasegateException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A recurring job of which at most one run is in progress. Thread-safe. */
final class ExclusiveJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExclusiveJob.class);

  private final String description;
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile boolean failing;

  ExclusiveJob(String description) {
    this.description = description;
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
              if (error != null && !failing) {
                LOGGER.warn(
                    "{} failed and will be repeated: {}",
                    description,
                    PhasegateException.from(error).getMessage());
              }
              failing = error != null;
              running.set(false);
            });
  }
}
