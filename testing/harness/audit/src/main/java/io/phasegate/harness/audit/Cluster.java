package io.phasegate.harness.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Three nodes of each kind on loopback, operated through the {@code phasegate} command. */
final class Cluster {
  static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");

  private final List<String> kinds =
      new ArrayList<>(List.of("coordinator", "table", "queue", "cache"));
  private final Path directory;
  private final Map<String, Integer> ports = new HashMap<>();
  private final Map<String, ChildProcess> nodes = new HashMap<>();

  private Checkout checkout;

  Cluster(Checkout checkout, Path directory, boolean usesRelays) {
    this.checkout = checkout;
    this.directory = directory;
    if (usesRelays) {
      kinds.add("relay");
    }
  }

  Checkout getCheckout() {
    return checkout;
  }

  /** Selects the code of the processes that start from now on. */
  void setCheckout(Checkout checkout) {
    this.checkout = checkout;
  }

  /** Returns the node of each kind for each of {@code replicaNumbers}. */
  List<String> listNodes(int... replicaNumbers) {
    return kinds.stream()
        .flatMap(kind -> Arrays.stream(replicaNumbers).mapToObj(number -> kind + "-" + number))
        .toList();
  }

  Path getClusterFile() {
    return directory.resolve("cluster.yaml");
  }

  /** Returns a cluster file whose coordinator addresses are those of the proxy. */
  Path getProxiedClusterFile() {
    return directory.resolve("proxied.yaml");
  }

  void initializeFiles(PartitionProxy proxy) throws IOException, InterruptedException {
    // Below the ephemeral range, no outgoing connection takes the port of a stopped node.
    int port = ThreadLocalRandom.current().nextInt(10_000, 19_000);
    for (String nodeId : listNodes(1, 2, 3)) {
      port = findFreePort(port + 1);
      ports.put(nodeId, port);
    }
    Map<String, Integer> proxiedPorts = new HashMap<>(ports);
    for (String nodeId : COORDINATORS) {
      proxiedPorts.put(nodeId, proxy.forwardPort(requireNonNull(ports.get(nodeId))));
    }
    Files.writeString(getClusterFile(), formatClusterFile(ports));
    Files.writeString(getProxiedClusterFile(), formatClusterFile(proxiedPorts));
    runCommand("cluster", "init");
  }

  private static int findFreePort(int firstPort) throws IOException {
    try (ServerSocket socket = new ServerSocket(firstPort, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (BindException e) {
      return findFreePort(firstPort + 1);
    }
  }

  private String formatClusterFile(Map<String, Integer> ports) {
    StringBuilder text = new StringBuilder("name: audit\n");
    for (String kind : kinds) {
      text.append(kind)
          .append(":\n")
          .append(
              switch (kind) {
                case "coordinator" -> "  sessionTimeout: 5s\n";
                case "cache" -> "";
                case "relay" -> "  groups: 1\n";
                default -> "  shards: 3\n  options: {memoryMebibytes: 64}\n";
              })
          .append("  nodes:\n");
      for (int number = 1; number <= 3; number++) {
        String nodeId = kind + "-" + number;
        text.append(
            "    - {id: %s, address: \"127.0.0.1:%d\"}\n".formatted(nodeId, ports.get(nodeId)));
      }
    }
    return text.toString();
  }

  String runCommand(String... arguments) throws IOException, InterruptedException {
    return ChildProcess.runCommand(directory, createCommand(arguments));
  }

  JsonNode readStatus() throws IOException, InterruptedException {
    String output = runCommand("status", "--json");
    return new ObjectMapper().readTree(output.substring(output.indexOf('{')));
  }

  private List<String> createCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(checkout.getLauncher().toString()));
    Collections.addAll(command, arguments);
    Collections.addAll(command, "--cluster", getClusterFile().toString(), "--timeout", "150s");
    return command;
  }

  void launchNodes(List<String> nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      nodes.put(nodeId, new ChildProcess(directory, nodeId, createCommand("node", nodeId)));
    }
  }

  /** Launches {@code nodeIds}, and waits until every node of the cluster has become ready. */
  void startNodes(List<String> nodeIds) throws IOException, InterruptedException {
    launchNodes(nodeIds);
    waitForNodeOutput(" is ready");
  }

  void waitForNodeOutput(String text) throws IOException, InterruptedException {
    for (ChildProcess node : nodes.values()) {
      node.waitForOutput(text);
    }
  }

  void killNodes(List<String> nodeIds) throws IOException, InterruptedException {
    for (String nodeId : nodeIds) {
      requireNonNull(nodes.remove(nodeId)).killProcess();
    }
  }

  void signalNodes(List<String> nodeIds, String signal) throws IOException, InterruptedException {
    for (String nodeId : nodeIds) {
      requireNonNull(nodes.get(nodeId)).sendSignal(signal);
    }
  }

  /** Copies the nodes' data directories while the nodes are paused. */
  void saveDisks(List<String> nodeIds) throws IOException, InterruptedException {
    signalNodes(nodeIds, "STOP");
    for (String disk : listDisks(nodeIds)) {
      ChildProcess.runCommand(directory, List.of("cp", "-a", disk, disk + ".image"));
    }
    signalNodes(nodeIds, "CONT");
  }

  void eraseDisks(List<String> nodeIds) throws IOException, InterruptedException {
    for (String disk : listDisks(nodeIds)) {
      ChildProcess.runCommand(directory, List.of("rm", "-r", disk));
    }
  }

  void restoreDisks(List<String> nodeIds) throws IOException, InterruptedException {
    eraseDisks(nodeIds);
    for (String disk : listDisks(nodeIds)) {
      ChildProcess.runCommand(directory, List.of("cp", "-a", disk + ".image", disk));
    }
  }

  private List<String> listDisks(List<String> nodeIds) {
    return nodeIds.stream()
        .filter(nodeId -> !nodeId.startsWith("cache") && !nodeId.startsWith("relay"))
        .map(nodeId -> directory.resolve("data").resolve(nodeId).toString())
        .toList();
  }
}
