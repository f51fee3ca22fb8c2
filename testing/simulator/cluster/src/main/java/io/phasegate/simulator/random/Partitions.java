package io.phasegate.simulator.random;

import io.phasegate.simulator.SimulatedNetwork;
import io.phasegate.simulator.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** Cuts links, and knows since when each is cut. Cuts of one link may overlap. */
final class Partitions {
  private record Cut(String sourceHost, String destinationHost, long startNanos) {
    boolean blocksTraffic(String source, String destination) {
      return sourceHost.equals(source) && destinationHost.equals(destination);
    }
  }

  private final Simulation simulation;
  private final List<Cut> cuts = new ArrayList<>();
  private final Set<String> hostsCutFromCoordinator = new HashSet<>();

  Partitions(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Drops or resets what the sources send to the destinations. The result undoes that. */
  Runnable cutLinks(List<String> sourceHosts, List<String> destinationHosts, boolean resets) {
    SimulatedNetwork network = simulation.getNetwork();
    BiConsumer<String, String> action = resets ? network::rejectTraffic : network::dropTraffic;
    List<Cut> added = new ArrayList<>();
    for (String source : sourceHosts) {
      for (String destination : destinationHosts) {
        if (!source.equals(destination)) {
          action.accept(source, destination);
          if (NodeGroups.isCoordinatorHost(source) || NodeGroups.isCoordinatorHost(destination)) {
            hostsCutFromCoordinator.addAll(List.of(source, destination));
          }

          added.add(new Cut(source, destination, simulation.getNowNanos()));
        }
      }
    }
    cuts.addAll(added);
    return () -> added.forEach(this::removeCut);
  }

  boolean wasEverCutFromCoordinator(String host) {
    return hostsCutFromCoordinator.contains(host);
  }

  boolean isCut(String firstHost, String secondHost) {
    return isCutSince(firstHost, secondHost, Long.MAX_VALUE);
  }

  /** Returns whether either direction has been cut from before {@code sinceNanos} until now. */
  boolean isCutSince(String firstHost, String secondHost, long sinceNanos) {
    for (Cut cut : cuts) {
      if (cut.startNanos() < sinceNanos
          && (cut.blocksTraffic(firstHost, secondHost)
              || cut.blocksTraffic(secondHost, firstHost))) {
        return true;
      }
    }
    return false;
  }

  private void removeCut(Cut cut) {
    cuts.remove(cut);
    if (cuts.stream()
        .noneMatch(other -> other.blocksTraffic(cut.sourceHost(), cut.destinationHost()))) {
      simulation.getNetwork().restoreTraffic(cut.sourceHost(), cut.destinationHost());
    }
  }
}
