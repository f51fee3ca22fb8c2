package io.phasegate.simulator;

import io.phasegate.core.config.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The links between hosts and their faults. Traffic within a host is never faulty. */
public final class SimulatedNetwork {
  static final Duration LATENCY = Duration.ofNanos(200_000);
  public static final Duration DEFAULT_MAX_REORDER_DELAY = Duration.ofMillis(30);

  private final Simulation simulation;
  private final Set<Link> droppingLinks = new HashSet<>();
  private final Set<Link> rejectingLinks = new HashSet<>();
  private final Map<Address, SimulatedListener> listeners = new HashMap<>();
  private final List<Consumer<DeliveredCall>> callObservers = new ArrayList<>();
  private final Set<String> proxiedHosts = new HashSet<>();
  private final Set<Address> proxiedAddresses = new HashSet<>();
  private final Map<String, Duration> delaysByHost = new HashMap<>();
  private int nextEphemeralPort = 32768;
  private double lossRate;
  private double duplicateRate;
  private double reorderRate;
  private Duration maxReorderDelay = DEFAULT_MAX_REORDER_DELAY;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Adds {@code delay} to each message that {@code sourceHost} sends to another host. */
  public void delayTraffic(String sourceHost, Duration delay) {
    delaysByHost.put(sourceHost, delay);
  }

  /** Silently drops what {@code sourceHost} sends to {@code destinationHost}. */
  public void dropTraffic(String sourceHost, String destinationHost) {
    droppingLinks.add(new Link(sourceHost, destinationHost));
  }

  /** Answers what {@code sourceHost} sends to {@code destinationHost} with a reset. */
  public void rejectTraffic(String sourceHost, String destinationHost) {
    rejectingLinks.add(new Link(sourceHost, destinationHost));
  }

  /** Drops traffic in both directions between two sets of hosts. */
  public void partitionHosts(Collection<String> firstHosts, Collection<String> secondHosts) {
    for (String first : firstHosts) {
      for (String second : secondHosts) {
        dropTraffic(first, second);
        dropTraffic(second, first);
      }
    }
  }

  /** Puts a transparent proxy on {@code host}, which accepts the probes that it cannot forward. */
  public void addProxy(String host) {
    proxiedHosts.add(host);
  }

  /** Adds a proxy that accepts the probes to {@code target} alone, if it cannot forward them. */
  public void addPortProxy(Address target) {
    proxiedAddresses.add(target);
  }

  boolean hasProxy(String host, Address target) {
    return proxiedHosts.contains(host) || proxiedAddresses.contains(target);
  }

  /** Undoes {@link #dropTraffic} and {@link #rejectTraffic} for one direction of one link. */
  public void restoreTraffic(String sourceHost, String destinationHost) {
    Link link = new Link(sourceHost, destinationHost);
    droppingLinks.remove(link);
    rejectingLinks.remove(link);
  }

  /** Ends every partition. The rates of {@link #setFaultRates} stay. */
  public void healPartitions() {
    droppingLinks.clear();
    rejectingLinks.clear();
  }

  /** Sets the probabilities that a message is lost, delivered twice, or overtaken by later ones. */
  public void setFaultRates(double lossRate, double duplicateRate, double reorderRate) {
    this.lossRate = lossRate;
    this.duplicateRate = duplicateRate;
    this.reorderRate = reorderRate;
  }

  /** Sets how long a message that is overtaken can be delayed. */
  public void setMaxReorderDelay(Duration maxReorderDelay) {
    this.maxReorderDelay = maxReorderDelay;
  }

  /** Shows {@code observer} every call and one-way message that reaches a handler. */
  public void addCallObserver(Consumer<DeliveredCall> observer) {
    callObservers.add(observer);
  }

  void reportDelivery(DeliveredCall call) {
    callObservers.forEach(observer -> observer.accept(call));
  }

  boolean isRejected(String sourceHost, String destinationHost) {
    return !sourceHost.equals(destinationHost)
        && rejectingLinks.contains(new Link(sourceHost, destinationHost));
  }

  boolean isReachable(String sourceHost, String destinationHost) {
    Link link = new Link(sourceHost, destinationHost);
    return sourceHost.equals(destinationHost)
        || !(droppingLinks.contains(link) || rejectingLinks.contains(link));
  }

  /** Delivers a FIN or a reset, which only a partition can lose. */
  void transmitSignal(String sourceHost, String destinationHost, Runnable delivery) {
    if (isReachable(sourceHost, destinationHost)) {
      simulation.schedule(LATENCY, delivery);
    }
  }

  /** Delivers a message, subject to partitions and the fault rates. */
  void transmitMessage(String sourceHost, String destinationHost, Runnable delivery) {
    if (sourceHost.equals(destinationHost)) {
      simulation.schedule(LATENCY, delivery);
    } else if (isReachable(sourceHost, destinationHost) && !drawFault(lossRate)) {
      for (int copyCount = drawFault(duplicateRate) ? 2 : 1; copyCount > 0; copyCount--) {
        simulation.schedule(
            LATENCY
                .plus(delaysByHost.getOrDefault(sourceHost, Duration.ZERO))
                .plusNanos(
                    drawFault(reorderRate)
                        ? simulation.getRandom().nextLong(maxReorderDelay.toNanos())
                        : 0),
            delivery);
      }
    }
  }

  private boolean drawFault(double rate) {
    return rate > 0 && simulation.getRandom().nextDouble() < rate;
  }

  Address assignAddress(Address address) {
    return address.port() == 0 ? new Address(address.host(), nextEphemeralPort++) : address;
  }

  void addListener(SimulatedListener listener) {
    if (listeners.putIfAbsent(listener.getAddress(), listener) != null) {
      throw new IllegalStateException("address=" + listener.getAddress() + " is already in use");
    }
  }

  void removeListener(SimulatedListener listener) {
    listeners.remove(listener.getAddress(), listener);
  }

  @Nullable SimulatedListener findListener(Address address) {
    return listeners.get(address);
  }

  private record Link(String sourceHost, String destinationHost) {}
}
