package io.phasegate.simulator.random;

import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;

/** P8: an operation fails only if its process was not healthy at some time during it. */
final class AvailabilityChecker implements Checker {
  private static final Set<ErrorCode> OUTAGE_CODES =
      EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT, ErrorCode.NOT_LEADER);

  private final RunContext run;
  private final FleetObserver fleet;
  private final HealthModel health;
  private final Set<Participant> everIncapable = new HashSet<>();

  AvailabilityChecker(RunContext run, FleetObserver fleet, HealthModel health) {
    this.run = run;
    this.fleet = fleet;
    this.health = health;
  }

  @Override
  public void onCommit(FleetState state, boolean isForward) {
    fleet
        .streamParticipants()
        .filter(
            participant ->
                participant.build != null
                    && (!participant.build.isCapable(state)
                        || !ClusterVersionChecker.isSupported(participant.process, state)))
        .forEach(everIncapable::add);
  }

  void checkFailure(Participant participant, long startNanos, ErrorCode code, String description) {
    boolean isPermitted =
        code == ErrorCode.NOT_ADMITTED
            ? participant.everPaused && everIncapable.contains(participant)
            : OUTAGE_CODES.contains(code) && !health.isHealthySince(participant, startNanos);
    run.checkProperty(
        Property.P8,
        isPermitted || participant.closing,
        () ->
            "%s got %s for an operation that began at timeMillis=%d"
                .formatted(participant, description, startNanos / 1_000_000));
  }
}
