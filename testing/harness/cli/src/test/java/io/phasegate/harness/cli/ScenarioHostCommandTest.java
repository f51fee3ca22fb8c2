package io.phasegate.harness.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine.ExitCode;

/** Runs three hosts, each on its own loopback address, with mutual TLS. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class ScenarioHostCommandTest {
  @TempDir private Path directory;
  private volatile boolean hostsRunning = true;

  @BeforeEach
  void writeHostListAndCertificates() throws IOException {
    long pid = ProcessHandle.current().pid();
    Files.writeString(
        directory.resolve("hosts.txt"),
        """
        127.200.%1$s a coordinator table relay
        127.201.%1$s b queue web
        127.202.%1$s c cache web
        """
            .formatted(((pid >> 8) & 255) + "." + (pid & 255)));
    CommandResult.runCommand("scenario", "certificates", directory.resolve("tls"))
        .expectExitCode(ExitCode.OK);
  }

  @Test
  void upgradeOnThreeHostsKeepsEveryPromise() throws IOException {
    runHosts(
        """
        - load: {release: v1, threads: 1}
        - deploy: {release: v1-v2}
        - stage: change
        - start: {formats: [listing, order], version: 2}
        - waitForPhase: {formats: [listing, order], phase: migrated}
        - contract: {formats: [listing, order]}
        - waitForPhase: {formats: [listing, order], phase: stable}
        - stop: applications
        - drain: {release: v2}
        - verify: {release: v2, threads: 1, sampleInterval: 10, checksums: true}
        """,
        ExitCode.OK);

    JsonNode report = mergeResults(ExitCode.OK, 0, 1, 2);

    assertThat(report.get("machineCount").asInt()).isEqualTo(3);
    assertThat(report.get("violationCounts")).hasSize(8).allMatch(count -> count.asLong() == 0);
    assertThat(report.get("changes").findValuesAsText("outcome"))
        .containsExactly("CONTRACTED", "CONTRACTED");
    assertThat(report.at("/counters/TABLE_READ").asInt()).isBetween(201, 1999);
    assertThat(report.at("/counters/checksummed.listings").asInt()).isEqualTo(2000);
    assertThat(report.at("/counters/checksummed.orders").asInt()).isEqualTo(200);
    assertThat(report.at("/counters/unverifiedKeyCount").asInt()).isZero();
    assertThat(mergeResults(ExitCode.SOFTWARE, 0, 1).get("failures").toString())
        .contains("firstHostIndex=2: the histories were not checked");
    assertThat(mergeResults(ExitCode.SOFTWARE, 1, 2).get("failures").toString())
        .contains("firstHostIndex=0: no result, and no waitForMachineLoss names the host");
  }

  @Test
  void failureOnHostZeroEndsEveryTimeline() throws IOException {
    runHosts(
        """
        - deploy: {release: v1}
        - expectPhase: {formats: [listing], phase: stable}
        - sleep: 1h
        """,
        ExitCode.SOFTWARE);

    JsonNode report = mergeResults(ExitCode.SOFTWARE, 0, 1, 2);
    assertThat(report.get("faultCount").asInt()).isZero();
    assertThat(report.get("failures").toString())
        .contains("expected STABLE", "hostCount=2, firstHostIndex=1: host 0 ended the timeline");
  }

  @Test
  void crashOfApplicationFailsRunAfterItsHostHasVerifiedItsKeys() throws IOException {
    CompletableFuture<Void> kill =
        CompletableFuture.runAsync(
            this::killFirstProcessOnceSecondStarts, task -> new Thread(task).start());
    try {
      startHosts(
              """
        - load: {release: v1, threads: 1}
        - deploy: {release: v1, targets: web-1}
        - deploy: {release: v1, targets: web-2}
        - stop: applications
        - verify: {release: v1, threads: 1}
        """)
          .forEach(CompletableFuture::join);
    } finally {
      hostsRunning = false;
    }
    kill.join();

    JsonNode report = mergeResults(ExitCode.SOFTWARE, 0, 1, 2);
    assertThat(report.get("failures"))
        .singleElement()
        .asString()
        .contains("process=web-1.1 exited unexpectedly");
    assertThat(report.get("faultCount").asInt()).isEqualTo(1);
    assertThat(report.at("/counters/TABLE_READ").asInt()).isGreaterThanOrEqualTo(2000);
  }

  private void killFirstProcessOnceSecondStarts() {
    while (hostsRunning && findProcess("web-2.1").isEmpty()) {
      LockSupport.parkNanos(20_000_000);
    }
    findProcess("web-1.1").orElseThrow().destroyForcibly();
  }

  /** Reads /proc, because {@link ProcessHandle.Info} truncates a long command line. */
  private static Optional<ProcessHandle> findProcess(String name) {
    return ProcessHandle.current()
        .children()
        .filter(
            process -> {
              try {
                return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"))
                    .contains(name + ".json");
              } catch (IOException exited) {
                return false;
              }
            })
        .findAny();
  }

  private void runHosts(String timeline, int expectedExitCode) throws IOException {
    startHosts(timeline).forEach(result -> result.join().expectExitCode(expectedExitCode));

    assertThat(directory.resolve("work")).isEmptyDirectory();
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  private List<CompletableFuture<CommandResult>> startHosts(String timeline) throws IOException {
    Files.writeString(
        directory.resolve("scenario.yaml"),
        """
        releaseDirectory: %s
        jvmOptions: [-XX:+UseSerialGC, -XX:TieredStopAtLevel=1, -XX:ActiveProcessorCount=2]
        topology:
          {network: hosts, coordinator: {nodes: 1}, table: {nodes: 1}, queue: {nodes: 1}, cache: {nodes: 1},
           relay: {nodes: 2}, relayGroups: 1}
        data: {records: {listings: 2000, orders: 200}}
        fleet:
          web:
            processes: 2
            backfillThreadsPerProcess: 1
            warmup: 1s
            traffic: [{dataset: listings, operation: table_write, ratePerSecond: 40}]
        timeline:
        %s
        """
            .formatted(
                Path.of("../../../examples/marketplace/target/releases").toAbsolutePath(),
                timeline));
    return IntStream.range(0, 3)
        .mapToObj(
            index ->
                CompletableFuture.supplyAsync(
                    () -> runHost(index), task -> new Thread(task).start()))
        .toList();
  }

  private CommandResult runHost(int index) {
    return CommandResult.runCommand(
        "scenario",
        "host",
        directory.resolve("scenario.yaml"),
        "--hosts=" + directory.resolve("hosts.txt"),
        "--index=" + index,
        "--tls-directory=" + directory.resolve("tls"),
        "--history=" + directory.resolve("history-" + index),
        "--work-directory=" + directory.resolve("work"),
        "--result=" + directory.resolve(index + ".json.gz"));
  }

  private JsonNode mergeResults(int expectedExitCode, int... hostIndexes) throws IOException {
    Path reportFile = directory.resolve("report.json");
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "scenario",
                "merge",
                directory.resolve("scenario.yaml"),
                "--hosts=" + directory.resolve("hosts.txt"),
                "--report=" + reportFile));
    IntStream.of(hostIndexes)
        .forEach(index -> arguments.add(directory.resolve(index + ".json.gz")));
    CommandResult.runCommand(arguments.toArray()).expectExitCode(expectedExitCode);
    return new ObjectMapper().readTree(reportFile.toFile());
  }
}
