package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createRegisterRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import io.phasegate.internal.coordinator.log.Completion;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.ZeroCount;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import java.util.List;

/** Applies commands directly, and checks each against a replica restored from a snapshot. */
abstract class StateFixture {
  final CoordinatorState state = new CoordinatorState();
  final FleetStepProgress steps = state.getSteps();
  long nowMillis;
  private long lastSessionId;

  AdminResult applyCommand(LogCommand.Builder builder) {
    LogCommand command =
        builder
            .setEncodingVersion(CoordinatorState.ENCODING_VERSION)
            .setTimeMillis(nowMillis)
            .build();
    CoordinatorState restoredState = new CoordinatorState(state.toSnapshot());
    try {
      AdminResult result = state.applyCommand(command);
      assertThat(restoredState.applyCommand(command)).isEqualTo(result);
      return result;
    } finally {
      // After a refusal, this shows that the state did not change.
      assertThat(state.toSnapshot()).isEqualTo(restoredState.toSnapshot());
    }
  }

  AdminResult executeCommand(AdminCommand.Builder command) {
    return applyCommand(LogCommand.newBuilder().setAdmin(command));
  }

  static LogCommand.Builder createRegistration(long sessionId, ServiceBuild build) {
    return LogCommand.newBuilder()
        .setRegister(createRegisterRequest(sessionId, build, new Address("web", 9000)));
  }

  long registerSession(ServiceBuild build) {
    applyCommand(createRegistration(++lastSessionId, build));
    return lastSessionId;
  }

  void deregisterSession(long sessionId) {
    applyCommand(LogCommand.newBuilder().setDeregisterSessionId(sessionId));
  }

  void commitProposal() {
    applyCommand(LogCommand.newBuilder().setCommitProposalId(steps.getProposalId()));
  }

  void completeStep(boolean includesForward) {
    applyCommand(LogCommand.newBuilder().setFenceEpoch(steps.getCommittedEpoch()));
    applyCommand(
        LogCommand.newBuilder()
            .setComplete(
                Completion.newBuilder()
                    .setEpoch(steps.getCommittedEpoch())
                    .setIncludesForward(includesForward)));
  }

  void runStep() {
    commitProposal();
    completeStep(/* includesForward= */ true);
  }

  void runReadySteps() {
    while (!steps.isIdle()) {
      runStep();
    }
  }

  void countZero(String format, int version, long fenceEpoch) {
    applyCommand(
        LogCommand.newBuilder()
            .setZeroCount(
                ZeroCount.newBuilder()
                    .setFormat(format)
                    .setVersion(version)
                    .setFenceEpoch(fenceEpoch)));
  }

  void drainVersion(String format, int version) {
    runReadySteps();
    countZero(format, version, steps.getFence().getEpoch());
    runReadySteps();
  }

  List<Phase> listPhases(String format) {
    return state.getChanges().listChanges(format).stream().map(Change::getPhase).toList();
  }

  List<Integer> listLiveVersions(String format) {
    return steps.getFormatState(format).getLiveVersionsList();
  }
}
