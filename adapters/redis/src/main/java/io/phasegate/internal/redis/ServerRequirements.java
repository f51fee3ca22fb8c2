package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.protocol.ErrorCode;
import java.util.Map;

/** Refuses a server that is too old, or whose configuration could restore an invalidated entry. */
final class ServerRequirements {
  private static final int MIN_MAJOR_VERSION = 7;

  private ServerRequirements() {}

  /** Throws FAILED_PRECONDITION unless the server suits some topology. */
  static void checkServer(Address address, ServerInfo info) {
    String version = info.fields().getOrDefault("redis_version", "0");
    if (info.getRunId().isEmpty()
        || Integer.parseInt(version.split("\\.", 2)[0]) < MIN_MAJOR_VERSION) {
      throw createRefusal(
          address,
          "has version="
              + version
              + "; Redis "
              + MIN_MAJOR_VERSION
              + " or Valkey, with no proxy, is required");
    }
    if ("1".equals(info.getField("cluster_enabled"))) {
      throw createRefusal(
          address,
          "has cluster_enabled=1; a failover or slot migration could restore invalidated entries");
    }
  }

  /** Also refuses a server that takes part in replication. */
  static void checkFixedServer(Address address, ServerInfo info) {
    checkServer(address, info);
    if (!info.isPrimary() || !info.listReplicas().isEmpty()) {
      throw createRefusal(
          address,
          "takes part in replication (role="
              + info.getField("role")
              + ", connected_slaves="
              + info.getField("connected_slaves")
              + "); after a failover, two servers could answer as one cache replica, so list it under cache.options.primaries");
    }
    if (wasPromoted(info.fields())) {
      throw createRefusal(
          address,
          "was promoted from a replica, so its former primary could still answer other clients; stop that primary, and restart this server");
    }
  }

  /** A primary that has loaded a snapshot from after a backup has a second offset too. */
  private static boolean wasPromoted(Map<String, String> info) {
    return !"-1".equals(info.getOrDefault("second_repl_offset", "-1"))
        && (info.containsKey("cmdstat_replicaof")
            || info.containsKey("cmdstat_slaveof")
            || !"0".equals(info.getOrDefault("total_net_repl_input_bytes", "0")));
  }

  static PhasegateException createRefusal(Address address, String problem) {
    return new PhasegateException(
        ErrorCode.FAILED_PRECONDITION, "cache server=" + address + " " + problem);
  }
}
