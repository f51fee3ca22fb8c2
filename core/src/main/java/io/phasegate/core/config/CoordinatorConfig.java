package io.phasegate.core.config;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's replicas and settings.
 *
 * @param probeEviction whether probe results may exclude a member; false behind TCP proxies
 * @param hookCommand the orchestrator hook as a program and its arguments; empty for none
 * @param hookUrl the orchestrator hook as a URL
 */
public record CoordinatorConfig(
    List<NodeConfig> nodes,
    Duration sessionTimeout,
    boolean probeEviction,
    List<String> hookCommand,
    @Nullable String hookUrl) {
  public static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(10);

  public CoordinatorConfig {
    nodes = List.copyOf(nodes);
    hookCommand = List.copyOf(hookCommand);
  }

  public CoordinatorConfig(List<NodeConfig> nodes, Duration sessionTimeout) {
    this(nodes, sessionTimeout, true, List.of(), null);
  }
}
