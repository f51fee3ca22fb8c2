package io.phasegate.simulator.random;

import io.phasegate.simulator.SimulatedNetwork;
import java.util.List;

/** Partitions, and lost, duplicated and reordered messages. */
record NetworkFaults(
    RunContext run,
    ActiveFaults active,
    HealthModel health,
    Partitions partitions,
    List<String> hosts) {
  /** Cuts {@code host} from every other, or from a random subset, in one or both directions. */
  void partitionHost(String host, boolean isOneWay) {
    List<String> peers = run.drawBoolean(0.5) ? hosts : drawHosts(0.4);
    active.addFault(isOneWay ? cutOneWay(List.of(host), peers) : cutBothWays(List.of(host), peers));
  }

  void cutFromCoordinator(String host) {
    active.addFault(cutOneWay(List.of(host), listCoordinatorHosts()));
  }

  /** Cuts both directions, for long enough that steps can finish meanwhile. */
  void cutLinksForSeveralSeconds(String host, List<String> peers) {
    active.addFault(run.drawDuration(3000, 10_000), cutBothWays(List.of(host), peers));
  }

  List<String> listCoordinatorHosts() {
    return hosts.stream().filter(NodeGroups::isCoordinatorHost).toList();
  }

  void splitNetwork() {
    List<String> side = drawHosts(0.5);
    active.addFault(
        cutBothWays(side, hosts.stream().filter(host -> !side.contains(host)).toList()));
  }

  /** Drops all traffic of {@code isolatedHosts} until the result is run. */
  Runnable isolateHosts(List<String> isolatedHosts) {
    return cutBothWays(isolatedHosts, hosts);
  }

  /** Duplicates and reorders messages, and loses each with the probability {@code lossRate}. */
  void disturbMessages(double lossRate, double maxReorderRate) {
    setFaultRates(lossRate, run.random.nextDouble(0.2), run.random.nextDouble(maxReorderRate));
    active.addFault(run.drawDuration(300, 5000), () -> setFaultRates(0, 0, 0));
  }

  /** Delays some messages beyond timeouts, elections and steps. */
  void delayMessages() {
    disturbMessages(0.001, 0.1);
    run.simulation.getNetwork().setMaxReorderDelay(run.drawDuration(100, 5000));
  }

  private void setFaultRates(double lossRate, double duplicateRate, double reorderRate) {
    run.simulation.getNetwork().setFaultRates(lossRate, duplicateRate, reorderRate);
    run.simulation.getNetwork().setMaxReorderDelay(SimulatedNetwork.DEFAULT_MAX_REORDER_DELAY);
    health.setLosingMessages(lossRate > 0);
  }

  private List<String> drawHosts(double probability) {
    return hosts.stream().filter(host -> run.drawBoolean(probability)).toList();
  }

  private Runnable cutOneWay(List<String> first, List<String> second) {
    boolean resets = run.drawBoolean(0.3);
    return run.drawBoolean(0.5)
        ? partitions.cutLinks(first, second, resets)
        : partitions.cutLinks(second, first, resets);
  }

  Runnable cutBothWays(List<String> first, List<String> second) {
    List<Runnable> repairs =
        List.of(
            partitions.cutLinks(first, second, false), partitions.cutLinks(second, first, false));
    return () -> repairs.forEach(Runnable::run);
  }
}
