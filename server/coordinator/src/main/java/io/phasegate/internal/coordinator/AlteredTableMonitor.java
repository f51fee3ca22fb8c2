package io.phasegate.internal.coordinator;

import io.phasegate.core.store.SchemaStore;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CacheBinding;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Drops the cache entries of each table whose rows may have changed without an invalidation. The
 * store reports such a table until that is done, so a new leader repeats an interrupted attempt.
 * Confined to the coordinator's loop.
 */
record AlteredTableMonitor(LeaderTerm term, SchemaStore store) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration COMPLETION_POLL_INTERVAL = Duration.ofMillis(50);

  /** Polls until the term ends. A failure is repeated, and the health monitor reports its cause. */
  void pollStore() {
    List<String> formats =
        term.getState().getSteps().getCompletedState().getCacheBindingsList().stream()
            .map(CacheBinding::getTableFormat)
            .distinct()
            .toList();
    CompletableFuture<?> poll =
        formats.isEmpty() ? CompletableFuture.allOf() : dropOutdatedEntries(formats);
    poll.whenCompleteAsync((unused, error) -> term.schedule(POLL_INTERVAL, this::pollStore), term);
  }

  private CompletableFuture<Void> dropOutdatedEntries(List<String> formats) {
    return store
        .findAlteredTables(formats)
        .thenComposeAsync(
            stamps ->
                Futures.whenAllComplete(
                    stamps.entrySet().stream()
                        .map(stamp -> dropEntries(stamp.getKey(), stamp.getValue()))
                        .toList()),
            term);
  }

  private CompletableFuture<Void> dropEntries(String format, String stamp) {
    FleetStepProgress steps = term.getState().getSteps();
    CompletableFuture<Void> suspended = new CompletableFuture<>();
    return term.appendCommand(LogCommand.newBuilder().setAlteredTableFormat(format))
        .thenComposeAsync(
            result -> {
              completeWithStep(steps.getCommittedEpoch(), suspended);
              return suspended;
            },
            term)
        .thenCompose(unused -> store.recordTableStamp(format, stamp))
        .thenAccept(unused -> {});
  }

  private void completeWithStep(long epoch, CompletableFuture<Void> future) {
    if (term.getState().getSteps().getCompletedState().getEpoch() >= epoch) {
      future.complete(null);
    } else {
      term.schedule(COMPLETION_POLL_INTERVAL, () -> completeWithStep(epoch, future));
    }
  }
}
