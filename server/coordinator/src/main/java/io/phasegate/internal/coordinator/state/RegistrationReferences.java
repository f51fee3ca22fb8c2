package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.ClusterVersion;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.protocol.ErrorCode;

/**
 * Logs a running build's capabilities as a reference to one of its members. They have up to 1 MiB,
 * and are equal for all its processes.
 */
public final class RegistrationReferences {
  private RegistrationReferences() {}

  /** Returns the shortest command that registers {@code request} in {@code state}. */
  public static LogCommand.Builder encodeRequest(CoordinatorState state, RegisterRequest request) {
    LogCommand.Builder command = LogCommand.newBuilder().setRegister(request);
    if (ClusterVersion.REGISTRATION_REFERENCES.isActive(state.getSteps().getCommittedState())
        && request.getCapabilitiesCount() > 0) {
      state
          .getMembers()
          .findSessionId(Builds.createBuild(request.getIdentity(), request.getCapabilitiesList()))
          .ifPresent(
              sessionId ->
                  command
                      .setCapabilitiesSessionId(sessionId)
                      .setRegister(request.toBuilder().clearCapabilities()));
    }
    return command;
  }

  /** Throws NOT_FOUND if the referenced member has left since {@link #encodeRequest}. */
  static RegisterRequest decodeRequest(MemberRegistry members, LogCommand command) {
    long sessionId = command.getCapabilitiesSessionId();
    if (sessionId == 0) {
      return command.getRegister();
    }
    Member member =
        members
            .findMember(sessionId)
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.NOT_FOUND,
                        "capabilitiesSessionId=%x is no longer a member".formatted(sessionId)));
    return command.getRegister().toBuilder()
        .addAllCapabilities(member.build().getCapabilitiesList())
        .build();
  }
}
