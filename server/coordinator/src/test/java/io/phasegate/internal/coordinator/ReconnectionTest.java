package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReconnectionTest extends FleetFixture {
  @Test
  void partitionedZoneReconnectsAtBoundedRate() {
    List<String> zoneHosts =
        startApplications(2100, NEW_BUILD).stream()
            .limit(700)
            .map(application -> application.process.getHost())
            .toList();
    // Each member learns the size of the fleet from a heartbeat.
    simulation.runFor(SESSION_TIMEOUT.dividedBy(2));
    simulation.getNetwork().partitionHosts(zoneHosts, COORDINATOR_HOSTS);
    simulation.runFor(LONG_WAIT);
    assertThat(countSuspectedMembers()).isEqualTo(700);

    simulation.getNetwork().healPartitions();
    for (int second = 0; second < 15; second++) {
      long previousCount = countSuspectedMembers();
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(previousCount - countSuspectedMembers()).isLessThan(150);
    }

    assertThat(countSuspectedMembers()).isZero();
    executeCommand(createStart(FORMAT, 2));
    waitForPhase(Phase.STABLE);
  }

  @Test
  void largeFleetStaysWithLeaderThatIsLateOnce() {
    startApplications(2100, NEW_BUILD);
    simulation.runFor(SESSION_TIMEOUT.dividedBy(2));
    String leaderId = getStatus().getLeaderNodeId();
    List<String> calledHosts = new ArrayList<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof Heartbeat && call.sender().getHost().equals("web-0")) {
                calledHosts.add(call.receiver().getHost());
              }
            });

    simulation.getNetwork().dropTraffic(leaderId, "web-0");
    simulation.runUntil(() -> calledHosts.size() == 3, LONG_WAIT);

    assertThat(calledHosts.subList(0, 2)).containsOnly(leaderId);
    assertThat(calledHosts.get(2)).isNotEqualTo(leaderId);
  }

  private long countSuspectedMembers() {
    return simulation.awaitResult(admin.listMembers()).getMembersList().stream()
        .filter(member -> member.getVerdict() != Verdict.LIVE)
        .count();
  }
}
