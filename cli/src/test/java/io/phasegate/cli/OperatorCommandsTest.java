package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.node.ClusterInitializer;
import io.phasegate.node.ClusterNode;
import io.phasegate.node.Node;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the operator commands against a coordinator and a table on real sockets. */
class OperatorCommandsTest {
  record ItemV1(String name) {}

  record ItemV2(String title) {}

  private record Execution(int exitCode, String output, String errors) {}

  private static final SystemEnvironment ENVIRONMENT = new SystemEnvironment();
  private static Path clusterFile;
  private static List<Node> nodes;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    clusterFile = writeClusterFile(directory);
    ClusterConfig cluster = ClusterFile.load(clusterFile);
    ClusterInitializer.initializeNodes(cluster, ClusterNode.listNodes(cluster));
    nodes =
        ClusterNode.listNodes(cluster).stream()
            .map(node -> Node.start(cluster, node, ENVIRONMENT))
            .toList();
    for (Node node : nodes) {
      node.waitUntilReady(reason -> {});
    }
  }

  @AfterAll
  static void stopCluster() {
    nodes.forEach(Node::close);
    ENVIRONMENT.close();
  }

  @Test
  void runsChangeThroughHoldsToContract() throws IOException {
    try (Phasegate client = connect("web", defineDualFormat("cart"))) {
      client.getTable(defineDualFormat("cart")).put("key", new ItemV2("tea")).getOrThrow();

      runTwice("start cart --to 2 --hold before-backfill");
      runSuccessfully("wait cart --until migrating");
      assertThat(runSuccessfully("status cart"))
          .contains("cart v1 -> v2: MIGRATING", "next:", "phasegate promote");
      runTwice("pause cart --reason incident");
      runTwice("throttle cart --rate 1000");
      runTwice("resume cart");
      runTwice("promote cart --hold before-backfill");
      runTwice("contract cart");
      runSuccessfully("wait cart --until stable");

      assertThat(
              new ObjectMapper()
                  .readTree(runSuccessfully("status cart --json"))
                  .at("/changes/0/change/phase")
                  .asText())
          .isEqualTo("STABLE");
      assertThat(runSuccessfully("history cart")).contains("incident", "STABLE");
      assertThat(run("rollback cart").exitCode()).isEqualTo(ExitCode.REFUSED);
    }
  }

  @Test
  void waitsUntilOldBuildIsAdmittedAgain() {
    try (Phasegate unused = connect("worker", defineDualFormat("order"))) {
      runSuccessfully("start order");
      runSuccessfully("wait order --until migrated");

      runTwice("rollback order");
      runSuccessfully("wait order --until rolled-back");

      connect("worker", defineOldFormat("order")).close();
      assertThat(run("wait order --until stable").exitCode()).isEqualTo(ExitCode.REFUSED);
    }
  }

  @Test
  void timeoutNamesTheStoppedServiceThatHoldsChange() {
    connect("monthly-job", defineOldFormat("invoice")).close();
    try (Phasegate unused = connect("billing", defineDualFormat("invoice"))) {
      runSuccessfully("start invoice --to 2");

      Execution wait = run("wait invoice --until expanded --timeout 1s");

      assertThat(wait.exitCode()).isEqualTo(ExitCode.TIMEOUT);
      assertThat(wait.errors())
          .contains("service monthly-job, build invoice[1]", "phasegate retire monthly-job");
      runTwice("retire monthly-job");
      runSuccessfully("wait invoice --until expanded");
    }
  }

  @Test
  void evictsSessionThatMembersLists() {
    try (Phasegate client = connect("search", defineOldFormat("query"))) {
      String sessionId = Long.toHexString(client.getSessionId());

      assertThat(runSuccessfully("members --service search")).contains(sessionId).hasLineCount(2);
      assertThat(runSuccessfully("evict --json --session " + sessionId))
          .contains("\"changed\":true");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "start cart --to 0",
        "start cart --hold never",
        "wait cart --until done",
        "evict",
        "evict --session xyz",
        "throttle cart --rate 5 --unlimited",
        "cache replace"
      })
  void rejectsInvalidArguments(String commandLine) {
    Execution execution = run(commandLine);

    assertThat(execution.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(execution.errors()).startsWith("error: ");
  }

  @Test
  void reportsUnavailableCoordinator(@TempDir Path directory) throws IOException {
    Execution execution = run("status --timeout 1s", writeClusterFile(directory));

    assertThat(execution.exitCode()).isIn(ExitCode.UNAVAILABLE, ExitCode.TIMEOUT);
    assertThat(execution.errors()).contains("127.0.0.1");
  }

  private static Format<ItemV1> defineOldFormat(String name) {
    return Format.define(name, 1, JsonCodec.of(ItemV1.class));
  }

  private static Format<ItemV2> defineDualFormat(String name) {
    return defineOldFormat(name)
        .addVersion(
            2,
            JsonCodec.of(ItemV2.class),
            item -> new ItemV2(item.name()),
            item -> new ItemV1(item.title()));
  }

  private static Phasegate connect(String service, Format<?> format) {
    return Phasegate.builder()
        .clusterFile(clusterFile)
        .service(service)
        .buildName(format.toString())
        .format(format)
        .backfill(true)
        .connect();
  }

  /** Asserts that the command has an effect, and that repeating it succeeds without one. */
  private static void runTwice(String commandLine) {
    assertThat(runSuccessfully(commandLine)).doesNotStartWith("No change");
    assertThat(runSuccessfully(commandLine)).startsWith("No change");
  }

  private static String runSuccessfully(String commandLine) {
    Execution execution = run(commandLine + " --timeout 1m");
    assertThat(execution.exitCode())
        .as("%s: %s", commandLine, execution)
        .isEqualTo(ExitCode.SUCCESS);
    return execution.output();
  }

  private static Execution run(String commandLine) {
    return run(commandLine, clusterFile);
  }

  private static Execution run(String commandLine, Path file) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        PhasegateCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(
                Stream.concat(Stream.of(commandLine.split(" ")), Stream.of("--cluster=" + file))
                    .toArray(String[]::new));
    return new Execution(exitCode, output.toString(), errors.toString());
  }

  private static Path writeClusterFile(Path directory) throws IOException {
    try (ServerSocket coordinator = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        ServerSocket table = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return Files.writeString(
          directory.resolve("cluster.yaml"),
          """
          name: test
          dataDirectory: data
          coordinator:
            nodes: [{id: coordinator-1, address: "127.0.0.1:%d"}]
          table:
            shards: 2
            replicas: 1
            nodes: [{id: table-1, address: "127.0.0.1:%d"}]
          """
              .formatted(coordinator.getLocalPort(), table.getLocalPort()));
    }
  }
}
