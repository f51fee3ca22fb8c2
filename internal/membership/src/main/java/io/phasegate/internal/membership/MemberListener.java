package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import java.util.concurrent.CompletableFuture;

/** The application or node behind a {@link MemberSession}. Calls are serial and must not block. */
public interface MemberListener {
  /**
   * Starts using {@code state}, whose epoch is above that of every earlier call.
   *
   * @return a future that completes when no operation of a lower epoch is in progress
   */
  default CompletableFuture<Void> adoptState(FleetState state) {
    return CompletableFuture.allOf();
  }

  /** Receives every directive, pushed or returned, after its state was adopted. */
  default void handleDirective(Directive directive) {}

  /** Follows {@link #handleDirective} for a response, which shows that the session is admitted. */
  default void handleResponse(Directive response) {}

  /** Reports that the build is not admitted. This holds until the next {@link #handleResponse}. */
  default void handleRefusal(Failure refusal) {}

  /** Adds what was measured since the previous heartbeat. */
  default void addStatistics(Heartbeat.Builder heartbeat) {}

  /** Adds the processes that a node has heard since its previous heartbeat or report. */
  default void addHeardProcesses(Heartbeat.Builder heartbeat) {}

  /** Adds the undeclared tables of an application to a heartbeat or a report. */
  default void addTableUses(Heartbeat.Builder heartbeat) {}
}
