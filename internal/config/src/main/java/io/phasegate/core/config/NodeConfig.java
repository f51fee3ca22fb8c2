package io.phasegate.core.config;

/**
 * One server process.
 *
 * @param id unique in the cluster; a replacement machine keeps it
 * @param httpPort the port for metrics, health checks and the dashboard, or 0 for none
 */
public record NodeConfig(String id, Address address, int httpPort) {}
