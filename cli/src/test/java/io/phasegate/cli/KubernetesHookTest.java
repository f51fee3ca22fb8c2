package io.phasegate.cli;

import static io.phasegate.cli.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.internal.coordinator.hook.OrchestratorHook;
import io.phasegate.internal.node.JavaCommand;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KubernetesHookTest {
  private static final String INSTANCE = "shop/web-0/uid-1/machine-1";
  private static final String RUNNING = "running: {startedAt: '2026-01-01T00:00:00Z'}";
  private static final String KILLED =
      "terminated: {exitCode: 137, reason: Error, finishedAt: '2026-01-01T01:00:00Z'}";
  private static final String NOT_LOCATED =
      "terminated: {exitCode: 137, reason: ContainerStatusUnknown, finishedAt: null}";

  @TempDir Path directory;
  private final SystemEnvironment environment = new SystemEnvironment();
  private MockApiServer server;
  private OrchestratorHook hook;

  /** An application that runs until its standard input ends. */
  static final class Application {
    private Application() {}

    public static void main(String[] arguments) throws IOException {
      Phasegate client =
          Phasegate.builder()
              .clusterFile(Path.of(arguments[0]))
              .service("web")
              .buildName("old")
              .instance(INSTANCE)
              .format(Ratings.OLD_FORMAT)
              .connect();
      System.in.transferTo(System.out);
      client.close();
    }
  }

  @BeforeEach
  void startServer() throws Exception {
    server = new MockApiServer(directory.resolve("account"));
    hook = createHook(server.config);
  }

  @AfterEach
  void stopServer() {
    hook.close();
    server.close();
    environment.close();
  }

  @Test
  void requiresFinalPhaseAndExitOfEveryContainer() throws Exception {
    for (String pod :
        List.of(
            formatPod("uid-1", "Running", RUNNING, RUNNING),
            formatPod("uid-1", "Running", KILLED, KILLED),
            formatPod("uid-1", "Unknown", RUNNING, RUNNING),
            formatPod("uid-1", "Failed", RUNNING, KILLED),
            formatPod("uid-1", "Failed", KILLED, RUNNING),
            formatPod("uid-1", "Failed", NOT_LOCATED, KILLED),
            "metadata: {uid: uid-1}, status: {phase: Failed}")) {
      server.putPod(pod);
      assertThat(isTerminated(hook, INSTANCE)).as(pod).isFalse();
    }
    server.putPod(formatPod("uid-1", "Failed", KILLED, KILLED));
    assertThat(isTerminated(hook, INSTANCE)).isTrue();
  }

  @Test
  void ignoresForceDeletionAndAnotherPodWithTheSameName() throws Exception {
    server.deletePod(formatPod("uid-1", "Failed", RUNNING, RUNNING));
    assertThat(isTerminated(hook, INSTANCE)).isFalse();
    server.putPod(formatPod("uid-2", "Running", RUNNING, RUNNING));
    assertThat(isTerminated(hook, INSTANCE)).isFalse();
    server.deletePod(formatPod("uid-2", "Failed", KILLED, KILLED));
    waitUntil(() -> isTerminated(hook, "shop/web-0/uid-2/machine-1"));
    assertThat(isTerminated(hook, INSTANCE)).isFalse();
  }

  @Test
  void requiresOutOfServiceTaintAndSilentKubelet() throws Exception {
    server.putPod(formatPod("uid-1", "Running", RUNNING, RUNNING));
    for (String node :
        List.of(
            formatNode("unreachable", "Unknown"),
            formatNode("out-of-service", "True"),
            formatNode("out-of-service", "False"))) {
      server.putNode(node);
      assertThat(isTerminated(hook, INSTANCE)).as(node).isFalse();
    }
    server.putNode(formatNode("out-of-service", "Unknown"));
    assertThat(isTerminated(hook, INSTANCE)).isTrue();
  }

  @Test
  void watchesAgainAfterTheServerEndsTheWatch() throws Exception {
    server.endWatch();
    assertThat(isTerminated(hook, INSTANCE)).isFalse();
    server.deletePod(formatPod("uid-1", "Failed", KILLED, KILLED));
    waitUntil(() -> isTerminated(hook, INSTANCE));
  }

  @Test
  void failsWithAnExpiredTokenAndReadsTheRotatedOne() throws Exception {
    server.putPod(formatPod("uid-1", "Failed", KILLED, KILLED));
    server.expectedToken = "second-token";
    assertThatThrownBy(() -> isTerminated(hook, INSTANCE))
        .hasMessageContaining("401")
        .hasMessageNotContaining("first-token");
    Files.writeString(server.config.credentialsDirectory().resolve("token"), "second-token\n");
    assertThat(isTerminated(hook, INSTANCE)).isTrue();
  }

  @Test
  void reusesConnectionsAfterStatus404() throws Exception {
    for (int index = 0; index < 15; index++) {
      assertThat(isTerminated(hook, INSTANCE)).isFalse();
    }

    assertThat(server.clientPorts).hasSizeLessThan(15);
  }

  @Test
  void sendsNoTokenToServerOfAnotherAuthority() throws Exception {
    try (MockApiServer otherServer = new MockApiServer(directory.resolve("other"))) {
      hook.close();
      hook =
          createHook(
              new KubernetesConfig(
                  otherServer.config.apiServer(),
                  server.config.credentialsDirectory(),
                  List.of("shop")));
      assertThatThrownBy(() -> isTerminated(hook, INSTANCE))
          .hasMessageContaining("SSLHandshakeException");
      assertThat(otherServer.requestCount).hasValue(0);
    }
  }

  @Test
  void refusesMalformedInstanceWithoutRequest() throws Exception {
    server.waitForWatch();
    for (String instance :
        List.of(
            "web-0",
            "shop/web-0",
            "shop/../uid-1/machine-1",
            "shop/web?a=b/uid-1/machine-1",
            "other/web-0/uid-1/machine-1")) {
      assertThatThrownBy(() -> isTerminated(hook, instance))
          .hasMessageContaining("NAMESPACE/POD/UID/NODE");
    }
    assertThat(server.requestCount).hasValue(1);
  }

  @Test
  void savesValidSettingsAndNamesInvalidOnes() throws Exception {
    Path file = writeClusterFile(server.config);
    String settings = Files.readString(file);
    ClusterFile.save(file, ClusterFile.load(file));
    assertThat(ClusterFile.load(file).coordinator().hookKubernetes()).isEqualTo(server.config);

    Files.writeString(file, settings.replace("https:", "http:"));
    assertThatThrownBy(() -> ClusterFile.load(file))
        .hasMessageContaining("hookKubernetes.apiServer");
    Files.writeString(file, settings.replace("[shop]", "[]"));
    assertThatThrownBy(() -> ClusterFile.load(file))
        .hasMessageContaining("hookKubernetes.namespaces");
    Files.writeString(file, settings.replace("probeEviction: false", "hookCommand: [echo]"));
    assertThatThrownBy(() -> ClusterFile.load(file)).hasMessageContaining("excludes hookCommand");
    Files.delete(server.config.credentialsDirectory().resolve("token"));
    assertThatThrownBy(() -> createHook(server.config))
        .hasMessageContaining("hookKubernetes.credentialsDirectory");
  }

  @Test
  void coordinatorBlocksChangeUntilTheKubeletReportsTheExit() throws Exception {
    server.putNode(formatNode("unreachable", "Unknown"));
    try (TestCluster cluster = new TestCluster(writeClusterFile(server.config)).startAllNodes()) {
      Process application =
          new ProcessBuilder(
                  JavaCommand.createCommand(
                      List.of("-Xmx256m"),
                      Application.class.getName(),
                      List.of(cluster.clusterFile.toString())))
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("application.log").toFile())
              .start();
      try {
        waitUntil(() -> cluster.runSuccessfully("members").contains(INSTANCE));
        try (Phasegate client = cluster.connectClient("web", Ratings.NEW_FORMAT)) {
          application.destroyForcibly().waitFor();
          cluster.runSuccessfully("start rating --to 2");
          // Twelve calls of the hook, which take longer than an eviction.
          int expectedRequestCount = server.requestCount.get() + 24;
          waitUntil(() -> server.requestCount.get() >= expectedRequestCount);
          assertThat(cluster.runSuccessfully("members --unhealthy")).contains(INSTANCE);
          assertThat(client.getState().getFormatsOrThrow("rating").getLiveVersionsList())
              .containsExactly(1);

          server.deletePod(formatPod("uid-1", "Failed", KILLED, KILLED));
          cluster.runSuccessfully("wait rating --until migrated");
          assertThat(cluster.runSuccessfully("history")).contains("verdict=GONE");
        }
      } finally {
        application.destroyForcibly();
      }
    }
  }

  private Path writeClusterFile(KubernetesConfig config) throws IOException {
    return Files.writeString(
        directory.resolve("cluster.yaml"),
        """
        coordinator:
          nodes: %s
          sessionTimeout: 2s
          probeEviction: false
          hookKubernetes: {apiServer: '%s', credentialsDirectory: '%s', namespaces: %s}
        table: {shards: 1, nodes: %s}
        """
            .formatted(
                TestCluster.formatNodes("coordinator", 1),
                config.apiServer(),
                config.credentialsDirectory(),
                config.namespaces(),
                TestCluster.formatNodes("table", 1)));
  }

  private OrchestratorHook createHook(KubernetesConfig config) throws IOException {
    CoordinatorConfig coordinator = ClusterFile.load(writeClusterFile(config)).coordinator();
    return OrchestratorHook.create(coordinator, environment, Runnable::run);
  }

  private static boolean isTerminated(OrchestratorHook hook, String instance) {
    return hook.isTerminated(MemberIdentity.newBuilder().setInstance(instance).build()).join();
  }

  private static String formatPod(String uid, String phase, String state, String sidecarState) {
    return """
        metadata: {name: web-0, uid: %s, deletionTimestamp: '2026-01-01T01:00:00Z'},
        status: {phase: %s, containerStatuses: [%s], initContainerStatuses: [%s]}
        """
        .formatted(
            uid, phase, formatContainer("web", state), formatContainer("sidecar", sidecarState));
  }

  private static String formatContainer(String name, String state) {
    return "{name: %s, image: web, imageID: web, ready: false, restartCount: 0, state: {%s}}"
        .formatted(name, state);
  }

  private static String formatNode(String taint, String readyStatus) {
    return """
        spec: {taints: [{key: node.kubernetes.io/%s, effect: NoExecute}]},
        status: {conditions: [{type: Ready, status: '%s'}]}
        """
        .formatted(taint, readyStatus);
  }
}
