package io.phasegate.harness.process;

import java.util.Set;

/**
 * Blocks the packets from some instances to others.
 *
 * @param rejected whether the sender gets a TCP reset instead of no answer
 */
public record PacketFilter(Set<String> sources, Set<String> destinations, boolean rejected) {
  /** Returns the filter of the opposite direction. */
  public PacketFilter reverse() {
    return new PacketFilter(/* sources= */ destinations, /* destinations= */ sources, rejected);
  }

  /** Returns whether either direction between two instances is blocked. */
  public boolean separates(String first, String second) {
    return (sources.contains(first) && destinations.contains(second))
        || (sources.contains(second) && destinations.contains(first));
  }
}
