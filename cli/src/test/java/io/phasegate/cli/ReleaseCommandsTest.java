package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.phasegate.client.Phasegate;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Codec;
import io.phasegate.core.format.Format;
import io.phasegate.internal.cli.plan.DryRun;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of a release pipeline on the jars of the marketplace example. */
class ReleaseCommandsTest {
  private static final int RECORD_COUNT = 300;
  private static final String LISTING_V2 =
      "{\"id\":%d,\"editId\":1,\"title\":\"Lamp\",\"seller\":{\"name\":\"Ann\",\"fax\":%d},"
          + "\"price\":{\"cents\":5,\"currency\":\"EUR\"},\"description\":\"%s\"}";

  @TempDir private Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException, InterruptedException {
    cluster = TestCluster.start(directory);
  }

  @Test
  void gatesEachReleaseThroughChange() throws IOException {
    Path oldManifest = directory.resolve("v1.json");
    Files.writeString(
        oldManifest,
        CommandResult.runCommand("manifest", getJar("v1"), "--service=web", "--json")
            .expectExitCode(ExitCode.SUCCESS)
            .output());
    String checkOld = "can-deploy " + oldManifest;
    String checkNew = "can-deploy --service web " + getJar("v2");
    try (BuildJar jar = openJar("v1-v2");
        Phasegate unused = cluster.connectClient("web", jar.loadFormats().get("listing"))) {
      cluster.runSuccessfully("record-build --service report " + oldManifest);
      cluster.runSuccessfully("start listing --to 2");
      assertThat(cluster.runSuccessfully("status listing")).contains("service report, build v1,");
      assertThat(cluster.runSuccessfully(checkOld))
          .contains("build v1 of service web can be deployed", "holds back the change");

      cluster.runSuccessfully("record-build --service report " + getJar("v1-v2"));
      cluster.runSuccessfully("wait listing --until migrated");
      assertThat(runRefused(checkOld)).contains("roll format=listing back to version=1");
      assertThat(runRefused(checkNew)).contains("to version=2 and contract it");

      cluster.runSuccessfully("contract listing");
      cluster.runSuccessfully("wait listing --until stable");
      cluster.runSuccessfully(checkNew);
      assertThat(runRefused(checkOld)).contains("a contract cannot be undone");
      assertThat(runRefused("can-deploy --service web " + getJar("protobuf-v2")))
          .contains("give the new layout a new version number");
    }
  }

  @Test
  void canDeployWaitsForTheCheckOfACanary() throws Exception {
    Ratings.writeOldRows(cluster, "1", "many");
    Format<?> format = Ratings.NEW_FORMAT;
    ServiceBuild build =
        ServiceBuild.newBuilder()
            .setClusterVersions(ClusterVersions.SUPPORTED)
            .setService("web")
            .setBuild("new")
            .addCapabilities(format.getCapability())
            .build();
    String command =
        "can-deploy "
            + Files.writeString(directory.resolve("new.json"), AdminJson.toJson(build).toString());
    cluster.runSuccessfully(command);

    cluster.waitUntilStepsAreComplete();
    // The check cannot finish without the table.
    cluster.stopNode("table-1");
    try (Phasegate unused = cluster.connectClient("web", format)) {
      TestCluster.waitUntil(
          () ->
              cluster
                      .runCommand("status --json")
                      .parseJson()
                      .at("/passes/0/progress/workerCount")
                      .asInt()
                  > 0);
      assertThat(
              cluster
                  .runCommand(command + " --timeout 5s")
                  .expectExitCode(ExitCode.TIMEOUT)
                  .output())
          .contains("cannot be deployed now", "has not finished");

      cluster.startNode("table-1");
      assertThat(runRefused(command)).contains("fail on recordCount=1");
    }
  }

  @Test
  void plansLossyChangeWithoutWriting() throws IOException {
    Format<String> format = defineTextFormat("v2", "listing");
    try (Phasegate client = cluster.connectClient("web", format)) {
      Table<String> table = client.getTable(format);
      // The descriptions are long enough that a shard takes several batches.
      List<String> rows =
          IntStream.range(0, RECORD_COUNT)
              .mapToObj(id -> LISTING_V2.formatted(id, id % 3, "x".repeat(4000)))
              .toList();
      IntStream.range(0, RECORD_COUNT)
          .mapToObj(id -> table.putAsync("key-" + id, rows.get(id)))
          .toList()
          .forEach(write -> write.join().getOrThrow());
      String plan = "plan listing " + getJar("v2-v3");

      JsonNode report =
          cluster
              .runCommand(plan + " --all --rate 10 --json")
              .expectExitCode(ExitCode.SUCCESS)
              .parseJson();
      assertThat(report.path("checkedRecordCount").asInt()).isEqualTo(RECORD_COUNT);
      assertThat(report.path("expectedSeconds").asInt()).isEqualTo(RECORD_COUNT / 10);
      // The JSON of both versions has the same length, so only the residuals add bytes.
      assertThat(report.path("currentBytes").asLong())
          .isEqualTo(report.path("contractedBytes").asLong())
          .isStrictlyBetween(4000L * RECORD_COUNT, report.path("convertedBytes").asLong());
      assertThat(cluster.runSuccessfully(plan + " --sample 50"))
          .containsPattern("checked 5[01] of 300 records");

      table.put("corrupt-key", "{\"id\":").getOrThrow();
      assertThat(cluster.runCommand(plan).expectExitCode(ExitCode.FAILURE).output())
          .contains(
              "checked 301 of 301", "failures: 1", "key corrupt-key", "v2 seller.fax: 200 records");
      assertThat(table.get("key-7").getOrThrow()).contains(rows.get(7));
      assertThat(
              cluster
                  .runCommand("plan listing " + getJar("v3"))
                  .expectExitCode(ExitCode.REFUSED)
                  .errors())
          .contains("no codec for version=2");
      cluster.runCommand(plan + " --to 4").expectExitCode(ExitCode.USAGE);
    }
  }

  @Test
  void plansMessagesAndCacheEntries() throws IOException {
    Format<String> format = defineTextFormat("v1", "order");
    try (Phasegate client = cluster.connectClient("web", format)) {
      client.getQueue(format, "orders").enqueue("{\"id\":1}").getOrThrow();
      client.getQueue(format, "orders").enqueue("corrupt").getOrThrow();
      client.getCache(format).set("cached-key", "corrupt").getOrThrow();

      assertThat(
              cluster
                  .runCommand("plan order " + getJar("v1-v2"))
                  .expectExitCode(ExitCode.FAILURE)
                  .output())
          .contains(
              "checked 3 of 3",
              "failures: 2",
              "QUEUE shard 0",
              "CACHE shard 0, key cached-key",
              "lossy fields: none");
    }
  }

  @Test
  void planFollowsFenceThatRoseAfterItReadTheState() {
    Ratings.writeOldRows(cluster, "1", "2", "3");
    FleetState staleState =
        FleetState.newBuilder()
            .putFormats("rating", FormatState.newBuilder().addLiveVersions(1).build())
            .build();
    DryRun dryRun = new DryRun(Ratings.NEW_FORMAT, 2, Long.MAX_VALUE, 1, null, TestCluster.TIMEOUT);

    assertThat(
            cluster
                .callStores(stores -> dryRun.createReport(stores, staleState))
                .checkedRecordCount())
        .isEqualTo(3);
  }

  @Test
  void refusesManifestOfReleaseWithoutClusterVersions() throws IOException {
    ServiceBuild build =
        ServiceBuild.newBuilder()
            .setService("web")
            .setBuild("earlier")
            .addCapabilities(Ratings.NEW_FORMAT.getCapability())
            .build();
    Path manifest =
        Files.writeString(directory.resolve("earlier.json"), AdminJson.toJson(build).toString());

    for (String command : List.of("can-deploy ", "apply ")) {
      assertThat(cluster.runCommand(command + manifest).expectExitCode(ExitCode.REFUSED).errors())
          .contains("has no clusterVersions");
    }
  }

  @Test
  void rejectsInvalidInput() throws IOException {
    Path emptyManifest = Files.writeString(directory.resolve("empty.json"), "{}");
    String checkJar = "can-deploy " + getJar("v1");
    Map.of(
            checkJar,
            "add --service",
            checkJar + " --formats-class absent.Formats",
            "fails to load class=absent.Formats",
            checkJar + " --formats-class io.phasegate.marketplace.Listing",
            "has no Format",
            checkJar + " --formats-class " + Ratings.class.getName(),
            "two definitions",
            "can-deploy " + cluster.clusterFile,
            "cannot be read",
            "can-deploy " + emptyManifest,
            "lists no format",
            "plan cart " + getJar("v1"),
            "no format=cart, only [listing, login, order, receipt]",
            "plan cart a.jar --all --sample 1",
            "--all excludes --sample")
        .forEach(
            (commandLine, expectedError) ->
                assertThat(cluster.runCommand(commandLine).expectExitCode(ExitCode.USAGE).errors())
                    .contains(expectedError));
  }

  private String runRefused(String commandLine) {
    return cluster.runCommand(commandLine).expectExitCode(ExitCode.REFUSED).output();
  }

  /** Returns a format with the layout of a release's only version, whose values are payloads. */
  private static Format<String> defineTextFormat(String release, String name) throws IOException {
    try (BuildJar jar = openJar(release)) {
      VersionLayout layout = jar.loadFormats().get(name).getCapability().getVersions(0);
      return Format.define(name, layout.getVersion(), new TextCodec(layout));
    }
  }

  private record TextCodec(VersionLayout layout) implements Codec<String> {
    @Override
    public ByteString encode(String value) {
      return ByteString.copyFromUtf8(value);
    }

    @Override
    public String decode(ByteString payload) {
      return payload.toStringUtf8();
    }

    @Override
    public Map<String, String> describeLayout() {
      return layout.getFieldsMap();
    }
  }

  private static BuildJar openJar(String release) throws IOException {
    return new BuildJar(getJar(release), null, List.of());
  }

  private static Path getJar(String release) {
    return Path.of("../examples/marketplace/target/releases", release + ".jar");
  }
}
