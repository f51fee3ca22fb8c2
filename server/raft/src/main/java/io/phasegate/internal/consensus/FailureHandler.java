package io.phasegate.internal.consensus;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a replica whose task has thrown, and reopens its storage if that can undo the failure.
 * Confined to the group's loop unless a method says otherwise.
 */
final class FailureHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureHandler.class);
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(3);
  private static final Duration COMMAND_RETRY_DELAY = Duration.ofSeconds(10);

  /** The replica. */
  interface Owner {
    /** Stops the engine, and hands over any leadership. */
    void stopAndHandOver();

    /** Returns false while a background task uses the storage. */
    boolean prepareReopen();

    /** Called before tasks run again. Returns the first task. */
    Runnable prepareResumption();
  }

  private final GroupContext group;
  private final StateApplier<?> applier;
  private final Owner owner;
  private volatile @Nullable String stopReason;
  private boolean reopening;
  private boolean stoppedForGood;

  FailureHandler(GroupContext group, StateApplier<?> applier, Owner owner) {
    this.group = group;
    this.applier = applier;
    this.owner = owner;
  }

  /** Thread-safe. */
  Optional<String> findStopReason() {
    return Optional.ofNullable(stopReason);
  }

  /** Makes {@link #runOrStop} skip all later tasks. */
  void stopForGood(String reason) {
    stopReason = reason;
    stoppedForGood = true;
  }

  boolean isReopening() {
    return reopening;
  }

  /** Runs {@code task} unless the replica has stopped, and stops the replica if it throws. */
  void runOrStop(Runnable task) {
    try {
      if (stopReason == null) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      // MicroRaft would log the error and continue with the next entry.
      handleFailure(e);
    }
  }

  void handleFailure(Throwable error) {
    LOGGER.error(
        "Replica of group={} on node={} has stopped", group.groupId(), group.getNodeId(), error);
    if (stopReason != null) {
      return;
    }
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof UncheckedIOException && applier.canReopenState()) {
      stopReason = "storage failed and is being reopened: " + cause.getMessage();
      group.loop().schedule(REOPEN_DELAY, this::reopenStorage);
    } else if (applier.canRetryFailedCommand()) {
      stopReason = "stopped until its failed command is retried: " + error;
      group.loop().schedule(COMMAND_RETRY_DELAY, this::reopenStorage);
    } else {
      stopReason = "stopped until the node restarts: " + error;
    }
    owner.stopAndHandOver();
  }

  private void reopenStorage() {
    if (stoppedForGood) {
      return;
    }
    if (!owner.prepareReopen()) {
      group.loop().schedule(REOPEN_DELAY, this::reopenStorage);
      return;
    }
    reopening = true;
    applier
        .reopenState()
        .whenCompleteAsync(
            (unused, error) -> {
              reopening = false;
              if (stoppedForGood) {
                return;
              }
              if (error == null) {
                Runnable firstTask = owner.prepareResumption();
                stopReason = null;
                runOrStop(firstTask);
              } else {
                LOGGER.warn(
                    "Reopening group={} failed and is retried: {}",
                    group.groupId(),
                    error.toString());
                group.loop().schedule(REOPEN_DELAY, this::reopenStorage);
              }
            },
            group.loop());
  }
}
