package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.BuildStatus;
import io.phasegate.internal.protocol.CanDeployResponse;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.VersionLayout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevertWindowTest extends AccountFixture {
  private static final Duration WINDOW = Duration.ofMinutes(3);
  private static final Duration MOST_OF_WINDOW = WINDOW.minusSeconds(10);
  private static final Format<AccountV2> THIRD_BUILD =
      DUAL_BUILD.addVersion(
          3, JsonCodec.of(AccountV2.class), account -> account, account -> account);

  @Test
  void revertIsAdmittedAtOnceAndRestartsWindow() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    applyBuild(DUAL_BUILD, WINDOW);
    Application<AccountV2> current = startApplication("current", DUAL_BUILD);
    current.put("key", new AccountV2(5, "email")).getOrThrow();
    simulation.runFor(WINDOW);
    old.stop();
    simulation.runFor(MOST_OF_WINDOW);

    long startNanos = simulation.getNowNanos();
    Application<AccountV1> reverted = startApplication("reverted", OLD_BUILD);
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
    assertThat(reverted.get("key")).contains(new AccountV1(5, ""));
    reverted.stop();
    simulation.runFor(MOST_OF_WINDOW);
    assertThat(listPhases()).containsExactly(Phase.PENDING);

    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    assertThat(current.get("key")).contains(new AccountV2(5, "email"));
    assertThat(cluster.getStatus().getBuildsList())
        .flatExtracting(BuildStatus::getDeletableCodecsList)
        .flatExtracting(FormatCapability::getVersionsList)
        .extracting(VersionLayout::getVersion)
        .containsExactly(1);
  }

  @Test
  void revertRestartsOnlyWindowsOfVersionsThatItsBuildLacks() {
    applyBuild(THIRD_BUILD, WINDOW);
    startApplication("third", THIRD_BUILD);
    simulation.runFor(MOST_OF_WINDOW);

    startApplication("reverted", DUAL_BUILD).stop();
    simulation.runFor(MOST_OF_WINDOW);

    assertThat(listPhases()).containsExactly(Phase.STABLE, Phase.PENDING);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void laterChangeDoesNotShortenEarlierWindow() {
    applyBuild(DUAL_BUILD, WINDOW);
    applyBuild(THIRD_BUILD, Duration.ZERO);
    startApplication("third", THIRD_BUILD);
    simulation.runFor(MOST_OF_WINDOW);

    assertThat(listPhases()).containsExactly(Phase.PENDING, Phase.PENDING);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void windowContinuesUnderNewLeader() {
    applyBuild(DUAL_BUILD, WINDOW);
    simulation.runFor(Duration.ofSeconds(125));

    SimulatedNode leader = cluster.getNode(cluster.getStatus().getLeaderNodeId());
    leader.getProcess().kill();
    leader.restart();
    simulation.runFor(Duration.ofSeconds(50));

    assertThat(listPhases()).containsExactly(Phase.PENDING);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  @Test
  void changeThatOperatorRolledBackStaysRolledBack() {
    applyBuild(DUAL_BUILD, WINDOW);
    cluster.rollBackChange(FORMAT);

    assertThat(applyBuild(THIRD_BUILD, Duration.ZERO).getMessage()).contains("stays rolled back");
    assertThat(listPhases()).containsExactly(Phase.ROLLED_BACK);
  }

  @Test
  void buildWithoutOldCodecIsRefusedOnlyUntilContract() {
    applyBuild(DUAL_BUILD, WINDOW);
    assertThat(checkDeployment(NEW_BUILD).getTemporary()).isTrue();
    assertThatThrownBy(() -> applyBuild(NEW_BUILD, WINDOW)).hasMessageContaining("NOT_ADMITTED");

    cluster.executeCommand(
        AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
    cluster.runUntilPhase(FORMAT, Phase.STABLE);

    assertThat(checkDeployment(NEW_BUILD).getDeployable()).isTrue();
    assertThat(checkDeployment(OLD_BUILD).getTemporary()).isFalse();
  }

  @Test
  void recordedBuildHoldsAfterManualRunOfNewerBuild() {
    startApplication("cron", OLD_BUILD).stop();
    cluster.executeCommand(AdminCommand.newBuilder().setRecordBuild(describeBuild(OLD_BUILD)));
    cluster.startChange(FORMAT, 2);
    Application<AccountV2> manual = startApplication("manual", DUAL_BUILD);
    simulation.runFor(Duration.ofSeconds(5));
    manual.stop();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(listPhases()).containsExactly(Phase.PENDING);

    cluster.executeCommand(AdminCommand.newBuilder().setRecordBuild(describeBuild(DUAL_BUILD)));

    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
  }

  private AdminResult applyBuild(Format<?> format, Duration window) {
    return cluster.executeCommand(
        AdminCommand.newBuilder()
            .setApply(
                ApplyBuild.newBuilder()
                    .setBuild(describeBuild(format))
                    .setRevertWindowMillis(window.toMillis())));
  }

  private CanDeployResponse checkDeployment(Format<?> format) {
    return simulation.awaitResult(cluster.getAdmin().checkDeployment(describeBuild(format)));
  }

  private List<Phase> listPhases() {
    return cluster.getStatus().getChangesList().stream()
        .map(status -> status.getChange().getPhase())
        .toList();
  }
}
