package io.phasegate.harness.hosts;

import io.phasegate.internal.rpc.CpuSampler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the state of the whole machine from Linux's /proc. Thread-safe. */
final class MachineSampler {
  private static final Path MEMORY_FILE = Path.of("/proc/meminfo");
  private static final Pattern SPACES = Pattern.compile(" +");
  private static final int REMOTE_ADDRESS_COLUMN = 2;
  private static final int STATE_COLUMN = 3;
  private static final String ESTABLISHED = "01";
  private static final String SYN_SENT = "02";

  private final CpuSampler cpuSampler = new CpuSampler();

  static boolean isSupported() {
    return Files.exists(MEMORY_FILE);
  }

  /** Returns the utilization since the previous call. */
  long sampleCpuPercent() {
    return Math.round(100 * cpuSampler.sampleUtilization());
  }

  /** Returns the memory in use, without reclaimable page cache. */
  static long readMemoryMiB() {
    Map<String, Long> sizesKiB = new HashMap<>();
    readRows(MEMORY_FILE).forEach(row -> sizesKiB.put(row.get(0), Long.parseLong(row.get(1))));
    return (sizesKiB.getOrDefault("MemTotal:", 0L) - sizesKiB.getOrDefault("MemAvailable:", 0L))
        >> 10;
  }

  /** Returns the number of addresses to which a TCP connection is established. */
  static long countPeers() {
    return listRemoteHosts(readSockets(), ESTABLISHED).distinct().count();
  }

  Optional<String> describeMachine(Path workDirectory) {
    if (!isSupported()) {
      return Optional.empty();
    }
    List<List<String>> sockets = readSockets();
    return Optional.of(
        "cpuPercent=%d memoryMiB=%d freeDiskMiB=%d connectionCount=%d peerCount=%d connectingCount=%d retransmissionCount=%s"
            .formatted(
                sampleCpuPercent(),
                readMemoryMiB(),
                workDirectory.toFile().getUsableSpace() >> 20,
                listRemoteHosts(sockets, ESTABLISHED).count(),
                listRemoteHosts(sockets, ESTABLISHED).distinct().count(),
                listRemoteHosts(sockets, SYN_SENT).count(),
                readRetransmissionCount()));
  }

  private static String readRetransmissionCount() {
    List<List<String>> namesAndValues =
        readRows(Path.of("/proc/net/snmp")).filter(row -> row.get(0).equals("Tcp:")).toList();
    return namesAndValues.size() < 2
        ? "unknown"
        : namesAndValues.get(1).get(namesAndValues.get(0).indexOf("RetransSegs"));
  }

  private static List<List<String>> readSockets() {
    return Stream.of("/proc/net/tcp", "/proc/net/tcp6")
        .flatMap(file -> readRows(Path.of(file)))
        .toList();
  }

  private static Stream<String> listRemoteHosts(List<List<String>> sockets, String state) {
    return sockets.stream()
        .filter(row -> row.get(STATE_COLUMN).equals(state))
        .map(row -> row.get(REMOTE_ADDRESS_COLUMN))
        .map(address -> address.substring(0, address.indexOf(':')));
  }

  private static Stream<List<String>> readRows(Path file) {
    try {
      return Files.exists(file)
          ? Files.readAllLines(file).stream()
              .map(line -> SPACES.splitAsStream(line.strip()).toList())
          : Stream.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
