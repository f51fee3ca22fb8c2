package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the operator commands against a coordinator and a table on real sockets. */
class OperatorCommandsTest {
  record ItemV1(String name) {}

  record ItemV2(String title) {}

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    cluster = TestCluster.start(directory);
  }

  @Test
  void runsChangeThroughHoldsToContract() throws IOException {
    try (Phasegate client = cluster.connectClient("web", defineDualFormat("cart"))) {
      client.getTable(defineDualFormat("cart")).put("key", new ItemV2("tea")).getOrThrow();

      runTwice("start cart --to 2 --hold before-backfill");
      cluster.runSuccessfully("wait cart --until migrating");
      assertThat(cluster.runSuccessfully("status cart"))
          .contains("cart v1 -> v2: MIGRATING", "next:", "phasegate promote");
      runTwice("pause cart --reason incident");
      runTwice("throttle cart --rate 1000");
      runTwice("resume cart");
      runTwice("promote cart --hold before-backfill");
      runTwice("contract cart");
      cluster.runSuccessfully("wait cart --until stable");

      assertThat(
              new ObjectMapper()
                  .readTree(cluster.runSuccessfully("status cart --json"))
                  .at("/changes/0/change/phase")
                  .asText())
          .isEqualTo("STABLE");
      assertThat(cluster.runSuccessfully("history cart")).contains("incident", "STABLE");
      assertThat(cluster.runCommand("rollback cart").exitCode()).isEqualTo(ExitCode.REFUSED);
    }
  }

  @Test
  void waitsUntilOldBuildIsAdmittedAgain() {
    try (Phasegate unused = cluster.connectClient("worker", defineDualFormat("order"))) {
      cluster.runSuccessfully("start order");
      cluster.runSuccessfully("wait order --until migrated");

      runTwice("rollback order");
      cluster.runSuccessfully("wait order --until rolled-back");

      cluster.connectClient("worker", defineOldFormat("order")).close();
      assertThat(cluster.runCommand("wait order --until stable").exitCode())
          .isEqualTo(ExitCode.REFUSED);
    }
  }

  @Test
  void timeoutNamesTheStoppedServiceThatHoldsChange() {
    cluster.connectClient("monthly-job", defineOldFormat("invoice")).close();
    try (Phasegate unused = cluster.connectClient("billing", defineDualFormat("invoice"))) {
      cluster.runSuccessfully("start invoice --to 2");

      CommandResult wait = cluster.runCommand("wait invoice --until expanded --timeout 1s");

      assertThat(wait.exitCode()).isEqualTo(ExitCode.TIMEOUT);
      assertThat(wait.errors())
          .contains("service monthly-job, build invoice[1]", "phasegate retire monthly-job");
      runTwice("retire monthly-job");
      cluster.runSuccessfully("wait invoice --until expanded");
    }
  }

  @Test
  void escapesControlCharactersInNames() {
    String service = "mail\033[2J\r\n" + (char) 0x9b;
    try (Phasegate unused = cluster.connectClient(service, defineDualFormat("mail"))) {
      cluster.runSuccessfully("start mail --to 2 --hold before-backfill");
      cluster.runSuccessfully("pause mail --reason " + service);

      for (String command : List.of("status", "members", "history mail")) {
        assertThat(cluster.runSuccessfully(command))
            .contains("mail\\u001b[2J")
            .doesNotContainPattern("[\\p{Cc}&&[^\\n]]");
      }
      assertThat(cluster.runSuccessfully("members --json").strip())
          .doesNotContainPattern("\\p{Cc}");
      assertThat(cluster.runCommand("rollback " + service).errors().strip())
          .isNotEmpty()
          .doesNotContainPattern("\\p{Cc}");
    }
  }

  @Test
  void evictsSessionThatMembersLists() {
    try (Phasegate client = cluster.connectClient("search", defineOldFormat("query"))) {
      String sessionId = Long.toHexString(client.getSessionId());

      assertThat(cluster.runSuccessfully("members --service search"))
          .contains(sessionId)
          .hasLineCount(2);
      assertThat(cluster.runSuccessfully("evict --json --session " + sessionId))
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
        "cache replace",
        "quarantine repair cart 1 missing.json",
        "quarantine repair cart 1 ."
      })
  void rejectsInvalidArguments(String commandLine) throws IOException {
    CommandResult execution = cluster.runCommand(commandLine + " --json");

    assertThat(execution.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(execution.errors()).startsWith("error: ").doesNotContain("Error: ", "Exception");
    assertThat(execution.parseJson().path("error").asText()).isEqualTo("INVALID_ARGUMENT");
  }

  @Test
  void namesPathThatCannotBeCreated() {
    assertThat(
            CommandResult.runCommand(
                    "cluster", "init", "--cluster", cluster.clusterFile.resolve("nested.yaml"))
                .expectExitCode(ExitCode.USAGE)
                .errors())
        .contains(cluster.clusterFile + ": a file with this name exists");
  }

  @Test
  void reportsUnavailableCoordinator(@TempDir Path directory) throws IOException {
    try (TestCluster stopped = new TestCluster(directory, 1, "")) {
      CommandResult execution = stopped.runCommand("status --timeout 1s");
      assertThat(execution.exitCode()).isIn(ExitCode.UNAVAILABLE, ExitCode.TIMEOUT);
      assertThat(execution.errors()).contains("127.0.0.1");
    }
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

  /** Asserts that the command has an effect, and that repeating it succeeds without one. */
  private static void runTwice(String commandLine) {
    assertThat(cluster.runSuccessfully(commandLine)).doesNotStartWith("No change");
    assertThat(cluster.runSuccessfully(commandLine)).startsWith("No change");
  }
}
