package io.phasegate.harness.process;

import static java.util.Objects.requireNonNull;

import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One network namespace per instance, each linked to the runner's namespace, which routes and
 * filters the packets. The runner's namespace is a new one too, so nothing touches or reaches the
 * host's network. The namespaces have no names: the kernel removes them with their processes.
 */
public final class NamespaceNetwork implements Network {
  private static final String ROUTER_ADDRESS = "10.200.255.254";

  private final Supervisor supervisor;
  private final Map<String, Namespace> namespaces = new HashMap<>();

  private record Namespace(String address, long holderPid) {}

  /** Creates the namespaces. This JVM must have been started through {@link #isolateCommand}. */
  public NamespaceNetwork(Supervisor supervisor, List<String> instances)
      throws IOException, InterruptedException {
    this.supervisor = supervisor;
    // The routing table of a new namespace has only its header line.
    if (Files.readAllLines(Path.of("/proc/net/route")).size() > 1) {
      throw new IllegalStateException("the runner is not in a new network namespace");
    }
    SystemCommand.runCommand(
        List.of("ip", "-batch", "-"),
        "link set lo up\naddress add " + ROUTER_ADDRESS + "/32 dev lo\n");
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    for (String instance : instances) {
      createNamespace(instance, namespaces.size());
    }
  }

  /** Returns the command that runs {@code command} in a new network namespace. */
  public static List<String> isolateCommand(List<String> command) {
    List<String> isolated = new ArrayList<>(List.of("unshare", "--net"));
    if (!System.getProperty("user.name").equals("root")) {
      isolated.add("--map-root-user");
    }
    isolated.addAll(List.of("env", "PATH=" + System.getenv("PATH") + ":/usr/sbin:/sbin"));
    isolated.addAll(command);
    return isolated;
  }

  /** Returns why this machine cannot create the network, or empty if it can. */
  public static Optional<String> findUnavailableReason() throws InterruptedException {
    try {
      SystemCommand.runCommand(
          isolateCommand(List.of("sh", "-e")),
          "nsenter --version >/dev/null; ip link add name veth0 type veth peer name veth1; nft add table ip phasegate");
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "`network: namespaces` requires Linux with util-linux, iproute2 and nftables, and root or unprivileged user namespaces: "
              + e.getMessage());
    }
  }

  private void createNamespace(String instance, int index)
      throws IOException, InterruptedException {
    // The holder keeps the namespace, and so its address, while the instance's process is killed.
    Process holder =
        supervisor.startProcess(
            new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat"));
    if (holder.getInputStream().read() < 0) {
      throw new IOException("cannot create the network namespace of instance=" + instance);
    }
    String address = "10.200.%d.%d".formatted(index / 250, index % 250 + 1);
    namespaces.put(instance, new Namespace(address, holder.pid()));
    // A namespace inherits arp_ignore, under which a link answers ARP only for its own addresses.
    SystemCommand.runCommand(
        List.of("ip", "-batch", "-"),
        """
        link add name veth%1$d type veth peer name eth0 netns %2$d
        link set veth%1$d up
        address add %4$s/32 dev veth%1$d
        route add %3$s/32 dev veth%1$d
        """
            .formatted(index, holder.pid(), address, ROUTER_ADDRESS));
    SystemCommand.runCommand(
        wrapCommand(instance, List.of("ip", "-batch", "-")),
        """
        link set lo up
        address add %s/32 dev eth0
        link set eth0 up
        route add default via %s dev eth0 onlink
        """
            .formatted(address, ROUTER_ADDRESS));
  }

  private Namespace getNamespace(String instance) {
    return requireNonNull(namespaces.get(instance), instance);
  }

  @Override
  public String getHost(String instance) {
    return getNamespace(instance).address();
  }

  @Override
  public boolean isLocal(String instance) {
    return true;
  }

  @Override
  public KeySlice getSlice() {
    return KeySlice.ALL;
  }

  @Override
  public Optional<Path> getTlsDirectory() {
    return Optional.of(supervisor.getDirectory().resolve("tls"));
  }

  @Override
  public List<String> wrapCommand(String instance, List<String> command) {
    return Stream.concat(
            Stream.of("nsenter", "--net", "--target=" + getNamespace(instance).holderPid()),
            command.stream())
        .toList();
  }

  @Override
  public void setFilters(List<PacketFilter> filters) throws IOException, InterruptedException {
    StringBuilder script =
        new StringBuilder(
            """
        add table ip phasegate
        add chain ip phasegate partitions { type filter hook forward priority 0; }
        flush chain ip phasegate partitions
        """);
    for (PacketFilter filter : filters) {
      script.append(
          "add rule ip phasegate partitions ip saddr %s ip daddr %s %s\n"
              .formatted(
                  formatAddresses(filter.sources()),
                  formatAddresses(filter.destinations()),
                  filter.rejected() ? "meta l4proto tcp reject with tcp reset" : "drop"));
    }
    SystemCommand.runCommand(List.of("nft", "-f", "-"), script.toString());
  }

  @Override
  public void setPacketLoss(String instance, int percent) throws IOException, InterruptedException {
    SystemCommand.runCommand(
        List.of("nft", "-f", "-"),
        """
        add table ip phasegate
        add chain ip phasegate losses { type filter hook forward priority 0; }
        flush chain ip phasegate losses
        """
            + (percent == 0
                ? ""
                : "add rule ip phasegate losses ip saddr %s numgen random mod 100 < %d drop%n"
                    .formatted(getHost(instance), percent)));
  }

  private String formatAddresses(Set<String> instances) {
    return instances.stream().map(this::getHost).collect(Collectors.joining(", ", "{ ", " }"));
  }
}
