package io.phasegate.core.config;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The relays between applications and store nodes. Relay {@code i}, and node {@code i} of each
 * store, belong to group {@code i % groupCount}. An application uses one relay of each group.
 *
 * @param nodes empty if applications call the store nodes directly
 * @param batchInterval the minimum time between two wake-ups of a busy I/O thread of an application
 *     or relay, whose messages then share packets; zero for the transport's default
 */
public record RelayConfig(List<NodeConfig> nodes, int groupCount, Duration batchInterval) {
  /** Puts the three replicas of a shard behind different relays. */
  public static final int DEFAULT_GROUP_COUNT = 3;

  /**
   * The default, because a relay adds a hop and machines. Relays bound each machine's peers, so add
   * them when applications times nodes exceeds what the network holds (journal/relay-tier.md).
   */
  public static final RelayConfig NONE =
      new RelayConfig(List.of(), DEFAULT_GROUP_COUNT, Duration.ZERO);

  public RelayConfig {
    nodes = List.copyOf(nodes);
  }

  /** Returns the items of {@code section}, the relays or one store's nodes, in {@code group}. */
  public List<NodeConfig> selectGroup(List<NodeConfig> section, int group) {
    return IntStream.iterate(group, index -> index < section.size(), index -> index + groupCount)
        .mapToObj(section::get)
        .toList();
  }
}
