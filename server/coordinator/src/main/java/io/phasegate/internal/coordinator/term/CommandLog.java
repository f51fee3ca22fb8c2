package io.phasegate.internal.coordinator.term;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.AdminResult;
import java.util.concurrent.CompletableFuture;

/** Appends commands to the coordinator's log. */
@FunctionalInterface
public interface CommandLog {
  /**
   * Succeeds on the coordinator's loop, after the command is applied. The result is empty unless
   * the command is an operator's.
   */
  CompletableFuture<AdminResult> appendCommand(LogCommand.Builder command);
}
