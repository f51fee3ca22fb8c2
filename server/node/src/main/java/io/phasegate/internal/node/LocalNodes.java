package io.phasegate.internal.node;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.store.driver.StoreConnector;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The nodes of a cluster whose addresses belong to this host, each a background process. */
public final class LocalNodes {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** The share of the host's memory for all heaps; RocksDB and the page cache use the rest. */
  private static final double TOTAL_HEAP_PERCENT = 50;

  private final ClusterConfig cluster;
  private final List<ClusterNode> nodes = new ArrayList<>();

  /** Selects the nodes, and throws FAILED_PRECONDITION if this host has none. */
  public LocalNodes(ClusterConfig cluster) throws SocketException {
    this.cluster = cluster;
    for (ClusterNode node : ClusterNode.listNodes(cluster)) {
      if (isLocalHost(node.config().address().host())) {
        nodes.add(node);
      }
    }
    if (nodes.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "no node of cluster=" + cluster.name() + " has an address of this host");
    }
  }

  private static boolean isLocalHost(String host) throws SocketException {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (UnknownHostException e) {
      return false;
    }
  }

  public List<ClusterNode> getNodes() {
    return List.copyOf(nodes);
  }

  /**
   * Starts the nodes that are not running, and waits until all are ready. They keep running after a
   * timeout, because they may be waiting for nodes on other hosts.
   *
   * @param mainClass runs one node, given {@code arguments} followed by the node ID
   * @return node ID to process ID
   */
  public Map<String, Long> startNodes(
      List<String> jvmOptions, String mainClass, List<String> arguments, Duration timeout)
      throws IOException, InterruptedException {
    StoreConnector.checkStores(cluster);
    List<String> options = new ArrayList<>(jvmOptions);
    options.add(0, "-XX:MaxRAMPercentage=" + TOTAL_HEAP_PERCENT / nodes.size());
    Files.createDirectories(cluster.dataDirectory());
    Map<String, Process> startedProcesses = new HashMap<>();
    for (ClusterNode node : nodes) {
      if (PidFile.readContents(cluster, node.getId()).isEmpty()) {
        startedProcesses.put(
            node.getId(),
            startProcess(JavaCommand.createCommand(options, mainClass, arguments), node.getId()));
      }
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      checkProcessesAlive(startedProcesses);
      Map<String, Long> pids = new LinkedHashMap<>();
      List<String> unreadyReasons = new ArrayList<>();
      for (ClusterNode node : nodes) {
        Optional<PidFile.Contents> contents = PidFile.readContents(cluster, node.getId());
        contents.ifPresent(running -> pids.put(node.getId(), running.pid()));
        String state = contents.map(PidFile.Contents::state).orElse(PidFile.STARTING);
        if (!state.equals(PidFile.READY)) {
          unreadyReasons.add(node.getId() + ": " + state);
        }
      }
      if (unreadyReasons.isEmpty()) {
        return pids;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new PhasegateException(
            ErrorCode.TIMEOUT,
            "%d nodes are running but not ready after timeout=%dms (a new cluster needs `phasegate cluster init` first); %s"
                .formatted(unreadyReasons.size(), timeout.toMillis(), unreadyReasons.get(0)));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private Process startProcess(List<String> javaCommand, String nodeId) throws IOException {
    Path logFile = getLogFile(cluster, nodeId);
    OwnerOnlyFiles.createFile(logFile);
    // nohup keeps the node running when the terminal closes. Only the umask sets the mode of
    // RocksDB's files.
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", "umask 077 && exec nohup \"$@\"", "sh");
    builder.command().addAll(javaCommand);
    builder.command().add(nodeId);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
        .start();
  }

  private void checkProcessesAlive(Map<String, Process> processes) throws IOException {
    for (Map.Entry<String, Process> entry : processes.entrySet()) {
      if (!entry.getValue().isAlive()) {
        Path logFile = getLogFile(cluster, entry.getKey());
        try (Stream<String> lines = Files.lines(logFile)) {
          throw new PhasegateException(
              ErrorCode.UNAVAILABLE,
              "nodeId=%s exited with exitCode=%d; %s ends with: %s"
                  .formatted(
                      entry.getKey(),
                      entry.getValue().exitValue(),
                      logFile,
                      lines.reduce("", (previous, line) -> line)));
        }
      }
    }
  }

  static Path getLogFile(ClusterConfig cluster, String nodeId) {
    return cluster.dataDirectory().resolve(nodeId + ".log");
  }

  /**
   * Terminates the running nodes, and kills those that remain after {@code timeout}.
   *
   * @return node ID to process ID, for the nodes that were running
   */
  public Map<String, Long> stopNodes(Duration timeout) throws IOException, InterruptedException {
    Map<String, Long> pids = findRunningNodes();
    pids.values().forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy));
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (Map<String, Long> running = pids; !running.isEmpty(); running = findRunningNodes()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        running
            .values()
            .forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
    return pids;
  }

  private Map<String, Long> findRunningNodes() throws IOException {
    Map<String, Long> pids = new LinkedHashMap<>();
    for (ClusterNode node : nodes) {
      PidFile.readContents(cluster, node.getId())
          .ifPresent(contents -> pids.put(node.getId(), contents.pid()));
    }
    return pids;
  }
}
