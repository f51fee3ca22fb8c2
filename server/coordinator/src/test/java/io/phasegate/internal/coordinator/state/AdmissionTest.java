package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.TestRequests.createBuild;
import static io.phasegate.internal.coordinator.TestRequests.createRollback;
import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.coordinator.log.Eviction;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.status.DeploymentCheck;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.RetireService;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdmissionTest extends StateFixture {
  private static final ServiceBuild OLD_BUILD = createBuild("web", "cart", 1);
  private static final ServiceBuild NEW_BUILD = createBuild("web", "cart", 1, 2);

  private static ServiceBuild addFieldToNewestVersion(ServiceBuild build) {
    ServiceBuild.Builder changedBuild = build.toBuilder();
    FormatCapability.Builder capability = changedBuild.getCapabilitiesBuilder(0);
    capability
        .getVersionsBuilder(capability.getVersionsCount() - 1)
        .setFingerprint(99)
        .putFields("coupon", "string");
    return changedBuild.build();
  }

  @Test
  void refusesChangedLayoutAndNamesTheField() {
    deregisterSession(registerSession(OLD_BUILD));
    assertThatThrownBy(() -> registerSession(addFieldToNewestVersion(OLD_BUILD)))
        .hasMessageContainingAll(
            "FINGERPRINT_MISMATCH", "field=coupon", "version=1", "format=cart");
  }

  @Test
  void keepsLayoutWhenCanaryLeaves() {
    registerSession(OLD_BUILD);
    long canary = registerSession(NEW_BUILD);
    assertThatThrownBy(() -> registerSession(addFieldToNewestVersion(NEW_BUILD)))
        .hasMessageContaining("FINGERPRINT_MISMATCH");
    deregisterSession(canary);
    assertThat(state.getAdmission().findRefusal(addFieldToNewestVersion(NEW_BUILD))).isPresent();
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_SWITCH", "BEFORE_BACKFILL"})
  void keepsLayoutAfterRollback(Hold hold) {
    long session = registerSession(NEW_BUILD);
    executeCommand(createStart("cart", 2, hold));
    runReadySteps();
    executeCommand(createRollback("cart"));
    drainVersion("cart", 2);
    deregisterSession(session);
    assertThat(state.getAdmission().findRefusal(addFieldToNewestVersion(NEW_BUILD))).isPresent();
  }

  @Test
  void skipsVersionOfCancelledCanary() {
    long oldSession = registerSession(OLD_BUILD);
    long canary = registerSession(NEW_BUILD);
    executeCommand(createStart("cart", 2));
    deregisterSession(canary);
    registerSession(createBuild("web", "cart", 1, 3));
    executeCommand(createStart("cart", 3));
    deregisterSession(oldSession);
    drainVersion("cart", 1);
    assertThat(listPhases("cart")).containsExactly(Phase.SUPERSEDED, Phase.STABLE);
    assertThat(listLiveVersions("cart")).containsExactly(3);
  }

  @Test
  void oldBuildCancelsProposalButIsRefusedAfterCommit() {
    registerSession(NEW_BUILD);
    runReadySteps();
    executeCommand(createStart("cart", 2));
    long cancelledProposalId = steps.getProposalId();
    long oldSession = registerSession(OLD_BUILD);
    assertThat(steps.findProposal()).isEmpty();
    deregisterSession(oldSession);
    applyCommand(LogCommand.newBuilder().setCommitProposalId(cancelledProposalId));
    assertThat(listLiveVersions("cart")).containsExactly(1);
    commitProposal();
    assertThatThrownBy(() -> registerSession(OLD_BUILD))
        .hasMessageContainingAll("NOT_ADMITTED", "version=2");
  }

  @Test
  void stoppedServiceHoldsChangeUntilUpdatedOrRetired() {
    deregisterSession(registerSession(createBuild("invoices", "cart", 1)));
    deregisterSession(registerSession(createBuild("reports", "cart", 1)));
    registerSession(NEW_BUILD);
    executeCommand(createStart("cart", 2));
    executeCommand(AdminCommand.newBuilder().setRecordBuild(createBuild("invoices", "cart", 1, 2)));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.PENDING);
    executeCommand(
        AdminCommand.newBuilder()
            .setRetireService(RetireService.newBuilder().setService("reports")));
    runReadySteps();
    assertThat(listPhases("cart")).containsExactly(Phase.MIGRATING);
  }

  @Test
  void registersFormatAndBindingOnTopOfBlockedStep() {
    registerSession(NEW_BUILD);
    runReadySteps();
    executeCommand(createStart("cart", 2));
    commitProposal();
    LogCommand.Builder registration =
        createRegistration(100, createBuild("search", "listing", 4, 5));
    registration
        .getRegisterBuilder()
        .addCacheBindingsBuilder()
        .setTableFormat("listing")
        .setCacheFormat("listing");
    applyCommand(registration);
    applyCommand(registration);
    completeStep(/* includesForward= */ false);
    FleetState completedState = steps.getCompletedState();
    assertThat(completedState.getFormatsOrThrow("listing").getWriteVersion()).isEqualTo(4);
    assertThat(completedState.getCacheBindingsList())
        .extracting(CacheBinding::getFirstEpoch)
        .containsExactly(completedState.getEpoch());
    assertThat(listPhases("cart")).containsExactly(Phase.PENDING);
  }

  @Test
  void delayedRegistrationDoesNotRestoreDeregisteredSession() {
    long session = registerSession(OLD_BUILD);
    deregisterSession(session);
    assertThatThrownBy(() -> applyCommand(createRegistration(session, OLD_BUILD)))
        .hasMessageContaining("has deregistered");
  }

  @Test
  void deploymentCheckSaysWhatMustHappenFirst() {
    registerSession(NEW_BUILD);
    executeCommand(createStart("cart", 2));
    assertThat(DeploymentCheck.checkBuild(state, OLD_BUILD, capability -> false).getWarningsList())
        .singleElement()
        .asString()
        .contains("holds back");
    runReadySteps();
    assertThat(DeploymentCheck.checkBuild(state, NEW_BUILD, capability -> false).getDeployable())
        .isTrue();
    assertThat(getDeploymentAction(OLD_BUILD)).contains("back to version=1");
    assertThat(getDeploymentAction(createBuild("web", "cart", 2)))
        .contains("version=2 and contract");
    drainVersion("cart", 1);
    assertThat(getDeploymentAction(OLD_BUILD)).contains("cannot be undone");
  }

  @Test
  void stateStaysBoundedAfterManyDeadSessions() {
    assertThat(runDeadSessions(100_000, 30_000)).isEqualTo(runDeadSessions(200_000, 40_000));
  }

  /** Returns the size of the snapshot afterwards. */
  private int runDeadSessions(long firstSessionId, int sessionCount) {
    for (long sessionId = firstSessionId; sessionId < firstSessionId + sessionCount; sessionId++) {
      Stream.of(
              createRegistration(sessionId, OLD_BUILD),
              LogCommand.newBuilder()
                  .setEvict(Eviction.newBuilder().setSessionId(sessionId).setVerdict(Verdict.GONE)),
              LogCommand.newBuilder().setDeregisterSessionId(sessionId))
          .forEach(
              command ->
                  state.applyCommand(
                      command.setEncodingVersion(CoordinatorState.ENCODING_VERSION).build()));
    }
    return state.toSnapshot().getSerializedSize();
  }

  private String getDeploymentAction(ServiceBuild build) {
    return DeploymentCheck.checkBuild(state, build, capability -> false)
        .getBlockers(0)
        .getNextAction();
  }
}
