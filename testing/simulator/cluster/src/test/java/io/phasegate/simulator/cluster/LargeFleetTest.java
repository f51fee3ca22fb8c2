package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.simulator.SimulatedNetwork;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * FleetStepProgress in a fleet that always has failed relay links and paused processes. {@code
 * -DmachineCount=1000} selects the full topology, and {@code -Dseed} another run.
 */
@Tag("slow")
class LargeFleetTest {
  private static final int MACHINE_COUNT = Integer.getInteger("machineCount", 200);
  private static final int FAILED_LINK_COUNT = 10;
  private static final Duration LINK_FAILURE_DURATION = Duration.ofSeconds(10);
  private static final double PAUSED_FRACTION = 0.005;
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(2);

  private final LargeFleet fleet = new LargeFleet(Long.getLong("seed", 1), MACHINE_COUNT);
  private final Simulation simulation = fleet.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<Cut> cuts = new ArrayList<>();

  private record Cut(List<String> firstHosts, List<String> secondHosts) {}

  @Test
  void stepTakesAtMostFiveSeconds() {
    startBackgroundFaults();
    List<Duration> durations = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      simulation.runFor(Duration.ofMillis(700));
      durations.add(fleet.runStep());
    }

    System.out.println(
        "stepMillis=" + durations.stream().map(Duration::toMillis).sorted().toList());
    assertThat(Collections.max(durations)).isLessThanOrEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void everyCutBetweenMembersBlocksStep() {
    startBackgroundFaults();
    List<String> relays = fleet.listHosts(host -> host.startsWith("relay"));
    for (Cut cut :
        List.of(
            new Cut(List.of("table-4"), List.of("table-5")),
            new Cut(List.of("queue-2"), List.of("queue-3")),
            new Cut(List.of("cache-1"), List.of("cache-2")),
            new Cut(List.of("cache-7"), relays),
            new Cut(List.of("application-9"), relays),
            new Cut(List.of("application-5"), List.of("coordinator-1")),
            new Cut(List.of("cache-5"), List.of("coordinator-1")),
            new Cut(List.of("coordinator-2"), List.of("coordinator-3")),
            new Cut(
                fleet.listHosts(host -> LargeFleet.getZone(host) == 2),
                fleet.listHosts(host -> LargeFleet.getZone(host) != 2)))) {
      long epoch = fleet.cluster.getStatus().getCommittedState().getEpoch();
      addCut(cut);
      String format = fleet.startStep();
      simulation.runFor(CoordinatorConfig.DEFAULT_SESSION_TIMEOUT.plusSeconds(5));

      assertThat(fleet.cluster.getStatus().getCommittedState().getEpoch())
          .as("the epoch under %s", cut)
          .isEqualTo(epoch);
      removeCut(cut);
      fleet.cluster.runUntilPhase(format, Phase.EXPANDED);
    }
  }

  @Test
  void peersOfApplicationsAndStoreNodesDependOnlyOnRelayTier() {
    simulation.runFor(Duration.ofSeconds(3));
    Map<String, Set<String>> peersByHost = new TreeMap<>();
    network.addCallObserver(
        call -> {
          String sender = call.sender().getHost();
          String receiver = call.receiver().getHost();
          peersByHost.computeIfAbsent(sender, host -> new TreeSet<>()).add(receiver);
          peersByHost.computeIfAbsent(receiver, host -> new TreeSet<>()).add(sender);
        });
    fleet.clients.stream()
        .map(
            client ->
                client
                    .getTable(LargeFleet.getTrafficFormat())
                    .putAsync(
                        "key" + simulation.getRandom().nextInt(), new LargeFleet.ItemV2(1, 0)))
        .toList()
        .forEach(write -> simulation.awaitResult(write).getOrThrow());
    fleet.runStep();

    int relaysPerGroup =
        fleet.cluster.getConfig().relay().nodes().size() / LargeFleet.RELAY_GROUP_COUNT;
    assertThat(fleet.listHosts(host -> host.startsWith("application")))
        .as("one relay of each group, and the leader")
        .allSatisfy(
            host -> assertThat(peersByHost.get(host)).hasSize(LargeFleet.RELAY_GROUP_COUNT + 1));
    assertThat(fleet.listHosts(host -> host.matches("(table|queue|cache).*")))
        .as("the relays of one group, two replicas and the leader")
        .allSatisfy(
            host -> assertThat(peersByHost.get(host)).hasSizeLessThanOrEqualTo(relaysPerGroup + 3));
  }

  private void startBackgroundFaults() {
    List<SimulatedProcess> processes =
        fleet.listProcesses().stream()
            .filter(process -> !process.getHost().equals("coordinator-1"))
            .toList();
    repeatFault(FAILED_LINK_COUNT, LINK_FAILURE_DURATION, this::cutRelayLink);
    repeatFault(
        (int) Math.ceil(processes.size() * PAUSED_FRACTION),
        PAUSE_DURATION,
        () -> pauseProcess(processes));
    simulation.runFor(LINK_FAILURE_DURATION);
  }

  /** Keeps {@code count} faults in effect. {@code startFault} returns the action that ends one. */
  private void repeatFault(int count, Duration duration, Supplier<Runnable> startFault) {
    simulation.schedule(duration, startFault.get());
    simulation.schedule(duration.dividedBy(count), () -> repeatFault(count, duration, startFault));
  }

  private Runnable cutRelayLink() {
    ClusterConfig config = fleet.cluster.getConfig();
    int group = simulation.getRandom().nextInt(LargeFleet.RELAY_GROUP_COUNT);
    Cut cut =
        new Cut(
            List.of(chooseItem(config.relay().selectGroup(config.relay().nodes(), group)).id()),
            List.of(chooseItem(Placement.of(config).listRelayedNodes(group)).id()));
    addCut(cut);
    return () -> removeCut(cut);
  }

  private Runnable pauseProcess(List<SimulatedProcess> processes) {
    SimulatedProcess process =
        chooseItem(processes.stream().filter(candidate -> !candidate.isPaused()).toList());
    process.pause();
    return process::resume;
  }

  private void addCut(Cut cut) {
    cuts.add(cut);
    network.partitionHosts(cut.firstHosts, cut.secondHosts);
  }

  /** Applies the remaining cuts again, because two cuts can share a link. */
  private void removeCut(Cut cut) {
    cuts.remove(cut);
    network.healPartitions();
    cuts.forEach(other -> network.partitionHosts(other.firstHosts, other.secondHosts));
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(simulation.getRandom().nextInt(items.size()));
  }
}
