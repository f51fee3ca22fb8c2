package io.phasegate.coordinator.term;

import io.phasegate.coordinator.log.LogCommand;
import io.phasegate.protocol.AdminResult;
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
