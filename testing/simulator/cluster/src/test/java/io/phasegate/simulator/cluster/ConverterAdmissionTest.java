package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.coordinator.log.CoordinatorRecovery;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ConverterAdmissionTest extends AccountFixture {
  private static final Format<AccountV2> STEPWISE_BUILD =
      DUAL_BUILD.addVersion(
          3, JsonCodec.of(AccountV2.class), account -> account, account -> account);
  private static final Format<AccountV2> DIRECT_BUILD =
      OLD_BUILD.addVersion(
          3,
          JsonCodec.of(AccountV2.class),
          old -> new AccountV2(old.balance(), ""),
          account -> new AccountV1(account.balance(), ""));
  private static final AccountV1 ORIGINAL = new AccountV1(25, "fax");

  @Test
  void impureConverterIsRefusedWithFieldName() {
    Format<AccountV2> format =
        OLD_BUILD.addVersion(
            2,
            JsonCodec.of(AccountV2.class),
            old -> new AccountV2(old.balance(), UUID.randomUUID().toString()),
            account -> new AccountV1(account.balance(), ""));

    assertThatThrownBy(() -> startApplication("impure", format))
        .hasMessageContainingAll("NOT_ADMITTED", "field=email");
  }

  @Test
  void correctedConverterIsRefusedFromSwitchUntilRollbackEnds() {
    writeOriginalRow();
    Application<AccountV2> faulty = startApplication("faulty", createBuild(1_000));
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    faulty.stop();
    assertThatThrownBy(() -> startApplication("early", createBuild(100)))
        .hasMessageContainingAll("NOT_ADMITTED", "roll the change back");
    cluster.rollBackChange(FORMAT);
    assertThatThrownBy(() -> startApplication("during", createBuild(100)))
        .hasMessageContaining("NOT_ADMITTED");

    Application<AccountV2> worker = startApplication("worker", createBuild(1_000));
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    worker.stop();
    Application<AccountV2> corrected = startApplication("corrected", createBuild(100));
    runUpgrade();

    assertThat(corrected.get("key")).contains(new AccountV2(2_500, ""));
  }

  @Test
  void correctedConverterIsAdmittedBeforeSwitchWhichWaitsForAgreement() {
    writeOriginalRow();
    Application<AccountV2> faulty = startApplication("faulty", createBuild(1_000));
    cluster.startChange(FORMAT, 2, Hold.BEFORE_SWITCH);
    cluster.runUntilPhase(FORMAT, Phase.EXPANDED);
    faulty.put("key", faulty.get("key").orElseThrow()).getOrThrow();
    Application<AccountV2> corrected = startApplication("corrected", createBuild(100));
    cluster.executeCommand(
        AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getChangeStatus(FORMAT).getBlockersList())
        .extracting(Blocker::getKind)
        .containsExactly(Blocker.Kind.CONVERTERS);

    faulty.stop();
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);

    assertThat(corrected.get("key")).contains(new AccountV2(2_500, ""));
  }

  @Test
  void converterOfSkippedVersionIsComparedAndPinned() {
    writeOriginalRow();
    Application<AccountV2> faulty = startApplication("faulty", addThirdVersion(createBuild(1_000)));
    Application<AccountV2> corrected =
        startApplication("corrected", addThirdVersion(createBuild(100)));
    cluster.startChange(FORMAT, 3);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getChangeStatus(FORMAT).getBlockersList())
        .extracting(Blocker::getKind)
        .containsExactly(Blocker.Kind.CONVERTERS);

    corrected.stop();
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThatThrownBy(() -> startApplication("early", addThirdVersion(createBuild(100))))
        .hasMessageContainingAll("NOT_ADMITTED", "version=1 and version=2");

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    faulty.stop();
    assertThat(startApplication("later", addThirdVersion(createBuild(100))).get("key"))
        .contains(new AccountV2(2_500, ""));
  }

  @Test
  void buildsWithDifferentChainsAreRefusedTogether() {
    Application<AccountV2> running = startApplication("direct", DIRECT_BUILD);
    assertThatThrownBy(() -> startApplication("together", STEPWISE_BUILD))
        .hasMessageContainingAll("NOT_ADMITTED", "[1, 2, 3]", "[1, 3]");

    running.stop();

    assertThatThrownBy(() -> startApplication("later", STEPWISE_BUILD))
        .hasMessageContaining("directly from version=1");
  }

  @Test
  void laterBuildCannotSkipVersionThatHoldsResiduals() {
    startApplication("stepwise", STEPWISE_BUILD).stop();
    CoordinatorState recovered = new CoordinatorState();
    recovered.applyCommand(
        LogCommand.newBuilder()
            .setEncodingVersion(CoordinatorState.ENCODING_VERSION)
            .setRecovery(
                CoordinatorRecovery.newBuilder().setFence(cluster.getStatus().getCommittedState()))
            .build());

    assertThatThrownBy(() -> startApplication("later", DIRECT_BUILD))
        .hasMessageContaining("through version=2");
    assertThat(recovered.getAdmission().findRefusal(describeBuild(DIRECT_BUILD)))
        .hasValueSatisfying(
            refusal -> assertThat(refusal).hasMessageContaining("through version=2"));
  }

  @Test
  void abandonedChainIsExtendedOnlyAfterARevertToIt() {
    Format<AccountV2> extended =
        DUAL_BUILD.addVersion(
            4, JsonCodec.of(AccountV2.class), account -> account, account -> account);
    startApplication("canary", DUAL_BUILD).stop();
    startApplication("release", DIRECT_BUILD).stop();

    assertThatThrownBy(() -> startApplication("later", extended))
        .hasMessageContainingAll("NOT_ADMITTED", "extends versions=[1, 2, 4]");

    startApplication("revert", DUAL_BUILD);
    assertThat(startApplication("next", extended).get("key")).isEmpty();
  }

  @Test
  void buildThatWouldLockOutAStoppedServiceIsRefused() {
    applyBuild("nightly", DUAL_BUILD);

    assertThatThrownBy(() -> applyBuild("application", DIRECT_BUILD))
        .hasMessageContainingAll("NOT_ADMITTED", "service=nightly");
    assertThatThrownBy(() -> startApplication("web", DIRECT_BUILD))
        .hasMessageContainingAll("NOT_ADMITTED", "service=nightly");

    applyBuild("nightly", DIRECT_BUILD);
    assertThat(startApplication("next", DIRECT_BUILD).get("key")).isEmpty();
  }

  @Test
  void twoStoppedServicesChangeTheirChainAfterOneRecordsItsNextBuild() {
    applyBuild("nightly", DUAL_BUILD);
    applyBuild("application", DUAL_BUILD);
    assertThatThrownBy(() -> applyBuild("application", DIRECT_BUILD))
        .hasMessageContainingAll("service=nightly", "phasegate record-build");

    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setRecordBuild(describeBuild(DIRECT_BUILD).toBuilder().setService("nightly")));
    applyBuild("application", DIRECT_BUILD);
    applyBuild("nightly", DIRECT_BUILD);

    assertThat(startApplication("next", DIRECT_BUILD).get("key")).isEmpty();
  }

  @Test
  void recordedBuildWithoutTheOldestVersionRefusesNoLongerChain() {
    startApplication("running", DUAL_BUILD);
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setRecordBuild(describeBuild(NEW_BUILD).toBuilder().setService("nightly")));

    assertThat(startApplication("next", STEPWISE_BUILD).get("key")).isEmpty();
  }

  @Test
  void shardAdmitsOnlyChainInUseDuringOutage() {
    startApplication("canary", DUAL_BUILD).stop();
    startApplication("fleet", DIRECT_BUILD);
    killCoordinator();

    assertThatThrownBy(() -> startApplication("cancelled", DUAL_BUILD))
        .hasMessageStartingWith("UNAVAILABLE");
    assertThat(startApplication("same", DIRECT_BUILD).get("key")).isEmpty();
  }

  @Test
  void shardRefusesOtherLayoutOrConverterDuringOutage() {
    startApplication("running", createBuild(1_000));
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    killCoordinator();

    assertThatThrownBy(() -> startApplication("layout", createOtherLayout()))
        .hasMessageContainingAll("NOT_ADMITTED", "fingerprint of version=2");
    assertThatThrownBy(() -> startApplication("converter", createBuild(100)))
        .hasMessageContainingAll("NOT_ADMITTED", "converters");
    assertThat(startApplication("same", createBuild(1_000)).get("key")).isEmpty();
  }

  @Test
  void shardChecksVersionsThatAreNotLiveYet() {
    startApplication("canary", DUAL_BUILD);
    killCoordinator();
    Format<AccountV2> unregistered =
        DUAL_BUILD.addVersion(
            3, JsonCodec.of(AccountV2.class), account -> account, account -> account);

    assertThatThrownBy(() -> startApplication("layout", createOtherLayout()))
        .hasMessageContaining("fingerprint of version=2");
    assertThatThrownBy(() -> startApplication("unregistered", unregistered))
        .hasMessageStartingWith("UNAVAILABLE");
  }

  private void applyBuild(String service, Format<?> format) {
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setApply(
                ApplyBuild.newBuilder()
                    .setBuild(describeBuild(format).toBuilder().setService(service))
                    .setRevertWindowMillis(Duration.ofDays(1).toMillis())));
  }

  private void killCoordinator() {
    simulation.runFor(Duration.ofSeconds(3));
    cluster.getCoordinatorNodes().forEach(node -> node.getProcess().kill());
  }

  private void writeOriginalRow() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    old.put("key", ORIGINAL).getOrThrow();
    old.stop();
  }

  private static Format<AccountV1> createOtherLayout() {
    return OLD_BUILD.addVersion(
        2, JsonCodec.of(AccountV1.class), account -> account, account -> account);
  }

  private static Format<AccountV2> createBuild(long factor) {
    return OLD_BUILD.addVersion(
        2,
        JsonCodec.of(AccountV2.class),
        old -> new AccountV2(old.balance() * factor, ""),
        account -> new AccountV1(account.balance() / factor, ""));
  }

  private static Format<AccountV2> addThirdVersion(Format<AccountV2> format) {
    return format.addVersion(
        3, JsonCodec.of(AccountV2.class), account -> account, account -> account);
  }
}
