package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.client.Phasegate;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.protocol.BuildStatus;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.simulator.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RegistrationReferenceTest extends AccountFixture {
  private final Set<LogCommand> registrations = new LinkedHashSet<>();

  @BeforeEach
  void recordRegistrations() {
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof PeerMessage message
                  && message.getSenderId().startsWith("coordinator")) {
                message.getAppendRequest().getEntriesList().stream()
                    .flatMap(entry -> entry.getCommandsList().stream())
                    .map(RegistrationReferenceTest::parseCommand)
                    .filter(command -> command.getRegister().getKind() == MemberKind.APPLICATION)
                    .forEach(registrations::add);
              }
            });
  }

  @Test
  void logsCapabilitiesOfEachRunningBuildOnce() {
    startApplication("first", OLD_BUILD);
    startApplication("second", OLD_BUILD);
    startApplication("third", DUAL_BUILD);

    assertThat(registrations)
        .extracting(command -> command.getRegister().getCapabilitiesCount())
        .containsExactly(1, 0, 1);
    assertThat(cluster.getStatus().getBuildsList())
        .filteredOn(status -> status.getBuild().getCapabilitiesCount() > 0)
        .extracting(BuildStatus::getSessionCount)
        .containsExactly(2, 1);
  }

  @Test
  void admitsProcessWhoseReferencedMemberLeavesBeforeItsEntry() {
    Application<AccountV1> first = startApplication("first", OLD_BUILD);
    // The leader logs the deregistration, and applies it only when its followers resume.
    List<SimulatedProcess> followers = listFollowers();
    followers.forEach(SimulatedProcess::pause);
    first.client.closeAsync();
    simulation.runFor(Duration.ofMillis(20));
    CompletableFuture<Phasegate> second =
        cluster
            .createClientBuilder(simulation.startProcess("second"))
            .buildName(OLD_BUILD.toString())
            .format(OLD_BUILD)
            .connectAsync();
    simulation.runFor(Duration.ofMillis(200));
    followers.forEach(SimulatedProcess::resume);

    simulation.awaitResult(second);

    assertThat(registrations)
        .extracting(command -> command.getRegister().getCapabilitiesCount())
        .containsExactly(1, 0, 1);
  }

  private List<SimulatedProcess> listFollowers() {
    String leaderId = cluster.getStatus().getLeaderNodeId();
    return cluster.getCoordinatorNodes().stream()
        .filter(node -> !node.getId().equals(leaderId))
        .map(SimulatedNode::getProcess)
        .toList();
  }

  private static LogCommand parseCommand(ByteString bytes) {
    try {
      return LogCommand.parseFrom(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
