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
 * @param minBackfillConcurrency the mean number of batches in progress on each shard below which
 *     foreground latency cannot slow a backfill. The default is low, to protect that latency; raise
 *     it when the upgrade time matters more (journal/backfill-scheduling.md)
 * @param hookKubernetes the orchestrator hook as a Kubernetes API server
 * @param repairDelay the silence of a store node after which its replicas are rebuilt on others
 */
public record CoordinatorConfig(
    List<NodeConfig> nodes,
    Duration sessionTimeout,
    boolean probeEviction,
    List<String> hookCommand,
    @Nullable String hookUrl,
    double minBackfillConcurrency,
    @Nullable KubernetesConfig hookKubernetes,
    Duration repairDelay) {
  public static final double DEFAULT_MIN_BACKFILL_CONCURRENCY = 0.02;
  public static final double MAX_BACKFILL_CONCURRENCY = 8;
  public static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(10);

  /** Longer than the reboot of a machine. */
  public static final Duration DEFAULT_REPAIR_DELAY = Duration.ofMinutes(5);

  public CoordinatorConfig {
    nodes = List.copyOf(nodes);
    hookCommand = List.copyOf(hookCommand);
  }

  public CoordinatorConfig(
      List<NodeConfig> nodes,
      Duration sessionTimeout,
      boolean probeEviction,
      List<String> hookCommand,
      @Nullable String hookUrl,
      double minBackfillConcurrency,
      @Nullable KubernetesConfig hookKubernetes) {
    this(
        nodes,
        sessionTimeout,
        probeEviction,
        hookCommand,
        hookUrl,
        minBackfillConcurrency,
        hookKubernetes,
        DEFAULT_REPAIR_DELAY);
  }

  public CoordinatorConfig(
      List<NodeConfig> nodes,
      Duration sessionTimeout,
      boolean probeEviction,
      List<String> hookCommand,
      @Nullable String hookUrl,
      double minBackfillConcurrency) {
    this(nodes, sessionTimeout, probeEviction, hookCommand, hookUrl, minBackfillConcurrency, null);
  }

  public CoordinatorConfig(List<NodeConfig> nodes, Duration sessionTimeout) {
    this(nodes, sessionTimeout, DEFAULT_MIN_BACKFILL_CONCURRENCY);
  }

  public CoordinatorConfig(
      List<NodeConfig> nodes, Duration sessionTimeout, double minBackfillConcurrency) {
    this(nodes, sessionTimeout, true, List.of(), null, minBackfillConcurrency);
  }

  public CoordinatorConfig withRepairDelay(Duration delay) {
    return new CoordinatorConfig(
        nodes,
        sessionTimeout,
        probeEviction,
        hookCommand,
        hookUrl,
        minBackfillConcurrency,
        hookKubernetes,
        delay);
  }
}
