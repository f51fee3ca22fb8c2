package io.phasegate.internal.redis;

import io.phasegate.core.config.Address;
import io.phasegate.internal.spi.CachePrimaries.ServerStatus;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The fields of a server's INFO. */
record ServerInfo(Map<String, String> fields) {
  private static final Pattern REPLICA = Pattern.compile("ip=([^,]+),port=([1-9]\\d*),.*");

  static ServerInfo parseInfo(String text) {
    return new ServerInfo(
        text.lines()
            .map(line -> line.split(":", 2))
            .filter(parts -> parts.length == 2)
            .collect(
                Collectors.toMap(parts -> parts[0], parts -> parts[1], (first, second) -> first)));
  }

  /** Returns an empty string for an absent field. */
  String getField(String name) {
    return fields.getOrDefault(name, "");
  }

  String getRunId() {
    return getField("run_id");
  }

  boolean isPrimary() {
    return getField("role").equals("master");
  }

  /** Returns the server that this replica follows. */
  Address getPrimaryAddress() {
    return new Address(getField("master_host"), Integer.parseInt(getField("master_port")));
  }

  /** Omits a backup by {@code redis-cli --rdb}, which is listed as a replica without a port. */
  List<Address> listReplicas() {
    return fields.entrySet().stream()
        .filter(field -> field.getKey().matches("slave\\d+"))
        .map(field -> REPLICA.matcher(field.getValue()))
        .filter(Matcher::matches)
        .map(replica -> new Address(replica.group(1), Integer.parseInt(replica.group(2))))
        .toList();
  }

  /** Returns the bytes that the process has received as a replica, or -1 if it does not tell. */
  long getReplicationInputBytes() {
    return getNumber("total_net_repl_input_bytes");
  }

  /**
   * Returns whether this former primary has since received only the stream that follows its own
   * last write. The replication IDs do not show that: it can load an older snapshot under its own
   * ID from a server that is still its replica. A reset of the statistics could hide the snapshot's
   * bytes, but a snapshot also replaces the backlog.
   *
   * @param formerInputBytes at most its {@link #getReplicationInputBytes} while it was the primary
   */
  boolean hasLoadedNoSnapshot(long formerInputBytes) {
    long firstOffset = getNumber("second_repl_offset");
    long streamBytes = getNumber("slave_read_repl_offset") + 1 - firstOffset;
    return getReplicationInputBytes() >= 0
        && getReplicationInputBytes() - formerInputBytes == streamBytes
        && getNumber("repl_backlog_first_byte_offset") < firstOffset;
  }

  private long getNumber(String name) {
    return Long.parseLong(fields.getOrDefault(name, "-1"));
  }

  ServerStatus toStatus(Address address) {
    return new ServerStatus(
        address.toString(),
        getRunId(),
        isPrimary(),
        getField("master_replid"),
        getField("master_replid2"));
  }
}
