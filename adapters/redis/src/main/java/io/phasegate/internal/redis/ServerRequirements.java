package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.protocol.ErrorCode;
import java.util.Map;
import java.util.stream.Collectors;

/** Refuses a server that is too old, or whose configuration could restore an invalidated entry. */
final class ServerRequirements {
  private static final int MIN_MAJOR_VERSION = 7;

  private ServerRequirements() {}

  /** Checks the output of INFO and returns the server's run ID, or throws FAILED_PRECONDITION. */
  static String checkServer(Address address, String infoText) {
    Map<String, String> info =
        infoText
            .lines()
            .map(line -> line.split(":", 2))
            .filter(parts -> parts.length == 2)
            .collect(
                Collectors.toMap(parts -> parts[0], parts -> parts[1], (first, second) -> first));
    String version = info.getOrDefault("redis_version", "0");
    String runId = info.get("run_id");
    if (runId == null || Integer.parseInt(version.split("\\.", 2)[0]) < MIN_MAJOR_VERSION) {
      throw createRefusal(
          address,
          "has version="
              + version
              + "; Redis "
              + MIN_MAJOR_VERSION
              + " or Valkey, with no proxy, is required");
    }
    if ("1".equals(info.get("cluster_enabled"))) {
      throw createRefusal(
          address,
          "has cluster_enabled=1; a failover or slot migration could restore invalidated entries");
    }
    if (!"master".equals(info.get("role")) || hasReplica(info)) {
      throw createRefusal(
          address,
          "takes part in replication (role="
              + info.get("role")
              + ", connected_slaves="
              + info.get("connected_slaves")
              + "); after a failover, two servers could answer as one cache replica");
    }
    if (wasPromoted(info)) {
      throw createRefusal(
          address,
          "was promoted from a replica, so its former primary could still answer other clients; stop that primary, and restart this server");
    }
    return runId;
  }

  /** A backup by {@code redis-cli --rdb} is listed as a replica without a port. */
  private static boolean hasReplica(Map<String, String> info) {
    return info.entrySet().stream()
        .anyMatch(
            field -> field.getKey().matches("slave\\d+") && !field.getValue().contains(",port=0,"));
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
