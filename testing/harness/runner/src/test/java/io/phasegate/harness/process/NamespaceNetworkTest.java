package io.phasegate.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.internal.node.JavaCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class NamespaceNetworkTest {
  @TempDir private Path directory;

  /** Prints what a connection attempt between two namespaces yields under each set of filters. */
  static final class Prober {
    // Nothing listens, so a packet that arrives is answered with a reset.
    private static String probeLink(Network network, String source, String destination)
        throws InterruptedException {
      try {
        SystemCommand.runCommand(
            network.wrapCommand(source, List.of("timeout", "3", "bash")),
            "exec 3<>/dev/tcp/" + network.getHost(destination) + "/9");
        return "connected";
      } catch (IOException e) {
        return e.getMessage().contains("exitCode=124") ? "silent" : "answered";
      }
    }

    public static void main(String[] arguments) throws Exception {
      try (Supervisor supervisor = new Supervisor(Path.of(arguments[0]))) {
        Network network = new NamespaceNetwork(supervisor, List.of("a", "b", "c"));
        System.out.println("open " + probeLink(network, "a", "b"));
        network.setFilters(
            List.of(new PacketFilter(Set.of("a"), Set.of("b"), /* rejected= */ false)));
        System.out.println("dropped " + probeLink(network, "a", "b"));
        System.out.println("unrelated " + probeLink(network, "a", "c"));
        network.setFilters(List.of());
        System.out.println("healed " + probeLink(network, "a", "b"));
        // With the way back dropped, only the filter itself can answer.
        network.setFilters(
            List.of(
                new PacketFilter(Set.of("a"), Set.of("b"), /* rejected= */ true),
                new PacketFilter(Set.of("b"), Set.of("a"), /* rejected= */ false)));
        System.out.println("rejected " + probeLink(network, "a", "b"));
      }
    }

    private Prober() {}
  }

  @Test
  void filtersOnlyTheSelectedPackets() throws Exception {
    Optional<String> unavailableReason = NamespaceNetwork.findUnavailableReason();
    assumeTrue(
        unavailableReason.isEmpty() || Boolean.parseBoolean(System.getenv("CI")),
        unavailableReason::get);

    List<String> command =
        JavaCommand.createCommand(
            List.of("-Xmx64m"), Prober.class.getName(), List.of(directory.toString()));
    Process prober =
        new ProcessBuilder(NamespaceNetwork.isolateCommand(command))
            .redirectErrorStream(true)
            .start();

    assertThat(prober.inputReader(UTF_8).lines())
        .containsExactly(
            "open answered",
            "dropped silent",
            "unrelated answered",
            "healed answered",
            "rejected answered");
  }
}
