package io.phasegate.core.config;

import org.jspecify.annotations.Nullable;

/**
 * One server process.
 *
 * @param id unique in the cluster; a replacement machine keeps it
 * @param httpPort the port for metrics, health checks and the dashboard, or 0 for none
 * @param zone the failure domain, across which moves spread a shard's replicas; null for the host
 */
public record NodeConfig(String id, Address address, int httpPort, @Nullable String zone) {
  public NodeConfig(String id, Address address, int httpPort) {
    this(id, address, httpPort, null);
  }

  public String resolveZone() {
    return zone == null ? address.host() : zone;
  }
}
