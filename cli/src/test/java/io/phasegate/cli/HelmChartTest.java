package io.phasegate.cli;

import static io.phasegate.cli.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.util.JsonFormat;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HelmChartTest {
  private static final Path EXAMPLE_DIRECTORY = Path.of("../examples/kubernetes");
  private static final int NODE_COUNT = Integer.getInteger("phasegate.chartNodeCount", 1);

  @TempDir Path directory;

  @Test
  void exampleMatchesTheSchemaUnlessItHasAnUnknownField() throws Exception {
    String example = Files.readString(EXAMPLE_DIRECTORY.resolve("application.yaml"));
    assertThat(KubernetesSchemas.parseObjects(example)).hasSize(1);
    assertThatThrownBy(
            () -> KubernetesSchemas.parseObjects(example.replace("secretName", "secretId")))
        .rootCause()
        .hasMessageContaining("secretId");
  }

  @Test
  void initializesVolumesOnlyInAnInstallationThatStartsNoNode() throws Exception {
    List<JsonNode> installation = renderChart("--set=bootstrap=true");
    assertThat(selectKind(installation, "Job")).hasSize(9);
    assertThat(selectKind(installation, "StatefulSet")).isEmpty();
    List<JsonNode> defaults = renderChart();
    assertThat(selectKind(defaults, "Job")).isEmpty();
    assertThat(selectKind(defaults, "StatefulSet")).hasSize(4);
    assertThatThrownBy(() -> renderChart("--set=bootstrap=true", "--is-upgrade"))
        .hasMessageContaining("bootstrap=false");
  }

  @Test
  void copiesSettingsAndRefusesInvalidValues() throws Exception {
    List<JsonNode> objects =
        renderChart(
            "--set=hook.enabled=false,queue.nodeCount=0,cache.nodeCount=0",
            "--set=table.settings.shards=7,storageClassName=fast,environmentSecret=passwords");
    assertThat(selectKind(objects, "ClusterRole")).isEmpty();
    Path file = Files.writeString(directory.resolve("cluster.yaml"), getClusterFile(objects));
    assertThat(ClusterFile.load(file).stores())
        .containsOnlyKeys(StoreKind.TABLE)
        .allSatisfy((kind, store) -> assertThat(store.shardCount()).isEqualTo(7));
    assertThatThrownBy(() -> renderChart("--set=coordinator.nodeCount=2"))
        .hasMessageContaining("nodeCount");
    assertThatThrownBy(() -> renderChart("--set=table.replicas=5"))
        .hasMessageContaining("replicas");
  }

  @Test
  void addedNodesChangeNoExistingPodAndNotTheLayout() throws Exception {
    List<JsonNode> initial = renderChart();
    List<JsonNode> grown = renderChart("--set=table.addedNodeCount=2,cache.addedNodeCount=1");

    assertThat(selectKind(grown, "StatefulSet"))
        .map(set -> set.at("/spec/replicas").asInt())
        .containsExactlyInAnyOrder(3, 5, 3, 4);
    assertThat(selectKind(grown, "StatefulSet"))
        .map(set -> set.at("/spec/template"))
        .isEqualTo(
            selectKind(initial, "StatefulSet").stream()
                .map(set -> set.at("/spec/template"))
                .toList());
    StoreConfig table =
        ClusterFile.load(
                Files.writeString(directory.resolve("cluster.yaml"), getClusterFile(grown)))
            .getStore(StoreKind.TABLE);
    assertThat(table.nodes()).hasSize(3);
    assertThat(table.shardCount()).isEqualTo(30);
    assertThat(table.addedNodes())
        .map(NodeConfig::id)
        .containsExactly("phasegate-table-3", "phasegate-table-4");
  }

  @Test
  void finalizesOnlyTheNamedImage() throws Exception {
    assertThat(selectKind(renderChart("--set=image=next,finalizeImage=next"), "Job")).hasSize(1);
    assertThat(selectKind(renderChart("--set=image=later,finalizeImage=next"), "Job")).isEmpty();
  }

  @Test
  void podsFormClusterThatGatesBuildsAndSurvivesNewAddresses() throws Exception {
    CertificateAuthority.createCertificates(directory.resolve("tls"));
    try (MockApiServer server = new MockApiServer(directory.resolve("account"))) {
      String values =
          "--set=hook.apiServer=%s,port=%d,httpPort=%d"
              .formatted(
                  server.config.apiServer(), FreePorts.allocatePort(), FreePorts.allocatePort());
      String counts =
          "--set=coordinator.%1$s,table.%1$s,queue.%1$s,cache.%1$s"
              .formatted("nodeCount=" + NODE_COUNT);
      List<JsonNode> objects = renderChart(values, counts);
      assertThat(getClusterFile(objects)).contains("apiServer: " + server.config.apiServer());
      try (LocalPods pods = new LocalPods(directory, getClusterFile(objects))) {
        for (JsonNode job :
            selectKind(renderChart(values, counts, "--set=bootstrap=true"), "Job")) {
          String name = job.findPath("claimName").asText().replaceFirst("data-", "");
          assertThat(pods.startPod(name, job.at("/spec/template/spec")).waitFor())
              .as(pods.readLog(name))
              .isZero();
        }
        List<Process> nodes = startNodes(pods, objects);
        server.waitForWatch();
        assertThat(runGate(pods, Ratings.OLD_FORMAT)).as(pods.readLog("gate")).isZero();

        nodes.forEach(node -> node.destroyForcibly().onExit().join());
        startNodes(pods, objects);
        Format<?> redefinedFormat =
            Format.define("rating", 1, JsonCodec.of(Ratings.NumericRating.class));
        assertThat(runGate(pods, redefinedFormat))
            .as(pods.readLog("gate"))
            .isEqualTo(ExitCode.REFUSED);
        assertThat(runGate(pods, Ratings.NEW_FORMAT)).as(pods.readLog("gate")).isZero();

        JsonNode finalization =
            selectKind(renderChart(values, counts, "--set=image=next,finalizeImage=next"), "Job")
                .get(0);
        assertThat(pods.startPod("finalize", finalization.at("/spec/template/spec")).waitFor())
            .as(pods.readLog("finalize"))
            .isZero();
        assertThat(pods.readLog("finalize")).contains("No change: the cluster has clusterVersion=");
      }
    }
  }

  private static List<Process> startNodes(LocalPods pods, List<JsonNode> objects) throws Exception {
    Map<String, JsonNode> specs = new TreeMap<>();
    List<Process> processes = new ArrayList<>();
    for (JsonNode statefulSet : selectKind(objects, "StatefulSet")) {
      JsonNode spec = statefulSet.at("/spec/template/spec");
      for (int index = 0; index < statefulSet.at("/spec/replicas").asInt(); index++) {
        String name = statefulSet.at("/metadata/name").asText() + "-" + index;
        specs.put(name, spec);
        processes.add(pods.startPod(name, spec));
      }
    }
    for (Map.Entry<String, JsonNode> pod : specs.entrySet()) {
      try {
        waitUntil(() -> pods.runReadinessProbe(pod.getKey(), pod.getValue()));
      } catch (AssertionError e) {
        throw new AssertionError(
            pods.readLog(pod.getKey() + "-probe") + pods.readLog(pod.getKey()), e);
      }
    }
    return processes;
  }

  /** Runs the example's gate with a manifest instead of the jar, and returns its exit code. */
  private static int runGate(LocalPods pods, Format<?> format) throws Exception {
    Files.writeString(
        pods.createMount("gate", "/build").resolve("web.json"),
        JsonFormat.printer()
            .print(
                ServiceBuild.newBuilder()
                    .setClusterVersions(ClusterVersions.SUPPORTED)
                    .addCapabilities(format.getCapability())));
    String job =
        Files.readString(EXAMPLE_DIRECTORY.resolve("gate-job.yaml")).replace("web.jar", "web.json");
    return pods.startPod(
            "gate", KubernetesSchemas.parseObjects(job).get(0).at("/spec/template/spec"))
        .waitFor();
  }

  /** Runs `helm template`, which contacts no server, and validates each object. */
  private static List<JsonNode> renderChart(String... options) throws Exception {
    assumeTrue(
        Boolean.parseBoolean(System.getenv("CI"))
            || new ProcessBuilder("sh", "-c", "command -v helm && command -v curl")
                    .start()
                    .waitFor()
                == 0,
        "helm and curl must be on the PATH");
    List<String> command =
        new ArrayList<>(
            List.of(
                "helm", "template", "phasegate", "../deploy/helm/phasegate", "--namespace=shop"));
    command.addAll(List.of(options));
    Process helm = new ProcessBuilder(command).start();
    String output = new String(helm.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(helm.getErrorStream().readAllBytes(), UTF_8);
    assertThat(helm.waitFor()).as(errors).isZero();
    return KubernetesSchemas.parseObjects(output);
  }

  private static String getClusterFile(List<JsonNode> objects) {
    return selectKind(objects, "ConfigMap").get(0).at("/data/cluster.yaml").asText();
  }

  private static List<JsonNode> selectKind(List<JsonNode> objects, String kind) {
    return objects.stream().filter(object -> object.path("kind").asText().equals(kind)).toList();
  }
}
