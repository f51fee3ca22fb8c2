package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.Address;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.internal.consensus.BackupMethods;
import io.phasegate.internal.consensus.RaftMethods;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.SnapshotManifest;
import io.phasegate.internal.consensus.protocol.TrustDiskRequest;
import io.phasegate.internal.membership.AdminMethods;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.DeregisterRequest;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.rpc.LeaderMethods;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.internal.store.driver.QueueMethods;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends privileged requests to a TLS cluster with the certificate of each role. */
class CertificateRolesTest {
  private static final RpcMethod<PeerMessage, Empty> DELIVER_RAFT_MESSAGE =
      new RpcMethod<>(
          100,
          "raft.deliverMessage",
          PeerMessage.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.values()));

  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    cluster = new TestCluster(directory, 1, "tlsDirectory: tls").startAllNodes();
  }

  /**
   * The leader recovers from a fence that it never committed by raising every fence a little above
   * it.
   */
  @ParameterizedTest
  @CsvSource({"table-1, 1000000000", "queue-1, 2000000000", "cache-1, 3000000000"})
  void onlyCoordinatorRaisesFence(String nodeId, long epoch) {
    RaiseFenceRequest request =
        RaiseFenceRequest.newBuilder().setState(FleetState.newBuilder().setEpoch(epoch)).build();

    assertOtherRolesDenied(Role.COORDINATOR, nodeId, StoreMethods.RAISE_FENCE, request);
    assertThat(getFenceEpoch(nodeId)).isLessThan(epoch);

    callNode(Role.COORDINATOR, nodeId, StoreMethods.RAISE_FENCE, request);
    assertThat(getFenceEpoch(nodeId)).isBetween(epoch, epoch + Generations.getFirstEpoch(10));
  }

  @ParameterizedTest
  @CsvSource({"coordinator-1, COORDINATOR", "table-1, TABLE", "queue-1, QUEUE"})
  void onlyReplicaOfSameRoleVotes(String nodeId, Role replicaRole) {
    PeerMessage vote = PeerMessage.newBuilder().setSenderId("other").setVoteGranted(true).build();

    assertOtherRolesDenied(replicaRole, nodeId, DELIVER_RAFT_MESSAGE, vote);
    // The replica accepts the call, and then ignores a sender that holds no slot (RestartTest).
    callNode(replicaRole, nodeId, DELIVER_RAFT_MESSAGE, vote);
  }

  @Test
  void onlyOperatorContracts() {
    AdminCommand contract =
        AdminCommand.newBuilder()
            .setOperator("test")
            .setContract(ContractChange.newBuilder().setFormat("cart"))
            .build();

    assertOtherRolesDenied(Role.OPERATOR, "coordinator-1", AdminMethods.EXECUTE, contract);
    assertThatThrownBy(
            () -> callNode(Role.OPERATOR, "coordinator-1", AdminMethods.EXECUTE, contract))
        .hasMessageContaining("UNKNOWN_FORMAT");
  }

  @ParameterizedTest
  @CsvSource({
    "table-1, QUEUE",
    "table-1, CACHE",
    "table-1, RELAY",
    "queue-1, TABLE",
    "queue-1, CACHE"
  })
  void nodeCannotActAsApplicationInAnotherStore(String nodeId, Role role) {
    LeaderForwardRequest request =
        LeaderForwardRequest.newBuilder()
            .setTargetNodeId(nodeId)
            .setMethodId(StoreMethods.SCAN_RECORDS.id())
            .setTimeoutMillis(1000)
            .build();

    assertThatThrownBy(() -> callNode(role, nodeId, LeaderMethods.FORWARD, request))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @ParameterizedTest
  @EnumSource(names = {"TABLE", "CACHE", "RELAY"})
  void nodeOfAnotherStoreCannotEnqueue(Role role) {
    assertThatThrownBy(
            () ->
                callNode(
                    role,
                    "queue-1",
                    withEmptyRequest(QueueMethods.ENQUEUE),
                    Empty.getDefaultInstance()))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void onlyPeerCopiesRecords() {
    assertOtherRolesDenied(
        Role.CACHE,
        "cache-1",
        withEmptyRequest(CacheMethods.LIST_KEYS),
        Empty.getDefaultInstance());
    assertOtherRolesDenied(
        Role.TABLE, "table-1", defineMethod(104, "raft.openSnapshot"), Empty.getDefaultInstance());
    assertOtherRolesDenied(
        Role.TABLE,
        "table-1",
        defineMethod(121, "raft.readAttachment"),
        Empty.getDefaultInstance());
  }

  @Test
  void namesRemedyForCertificatesOfEarlierRelease(@TempDir Path directory) throws IOException {
    CertificateAuthority.createCertificates(directory);
    Files.move(directory.resolve("table.crt"), directory.resolve("node.crt"));

    assertThatThrownBy(() -> TlsCredentials.load(directory, Role.TABLE))
        .hasMessageContainingAll("table.crt", "cluster init", "new tlsDirectory");
  }

  private static RpcMethod<Empty, Empty> withEmptyRequest(RpcMethod<?, ?> method) {
    return defineMethod(method.id(), method.name());
  }

  private static RpcMethod<Empty, Empty> defineMethod(int id, String name) {
    return new RpcMethod<>(
        id, name, Empty.parser(), Empty.parser(), Priority.CONTROL, Set.of(Role.values()));
  }

  @Test
  void followerForwardsRequestOfApplicationAndPeerCopiesSnapshot(@TempDir Path directory)
      throws Exception {
    RpcMethod<GroupRequest, SnapshotManifest> openSnapshot =
        new RpcMethod<>(
            104,
            "raft.openSnapshot",
            GroupRequest.parser(),
            SnapshotManifest.parser(),
            Priority.CONTROL,
            Set.of(Role.values()));
    Path file =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "tlsDirectory: tls\ncoordinator: {nodes: %s}\ntable: {shards: 1, nodes: %s}\n"
                .formatted(
                    TestCluster.formatNodes("coordinator", 1),
                    TestCluster.formatNodes("table", 3)));
    try (TestCluster replicated = new TestCluster(file).startAllNodes();
        NettyTransport application = NettyTransport.create(replicated.config, Role.APPLICATION, 1);
        NettyTransport node = NettyTransport.create(replicated.config, Role.TABLE, 1)) {
      LeaderForwardRequest request =
          LeaderForwardRequest.newBuilder()
              .setTargetNodeId("table-1")
              .setMethodId(StoreMethods.SCAN_RECORDS.id())
              .setTimeoutMillis(60_000)
              .build();

      // The scan has no epoch, so the leader's handler refuses it.
      await()
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () ->
                              application
                                  .openChannel(getAddress(replicated, "table-2"))
                                  .call(LeaderMethods.FORWARD, request, TestCluster.TIMEOUT)
                                  .join())
                      .hasMessageContaining("STALE_EPOCH"));
      await()
          .atMost(TestCluster.TIMEOUT)
          .ignoreExceptions()
          .until(
              () ->
                  node.openChannel(getAddress(replicated, "table-1"))
                          .call(
                              openSnapshot,
                              GroupRequest.newBuilder().setSenderId("table-2").build(),
                              TestCluster.TIMEOUT)
                          .join()
                          .getFilesCount()
                      > 0);
    }
  }

  private static Address getAddress(TestCluster testCluster, String nodeId) {
    return ClusterNode.getNode(testCluster.config, nodeId).config().address();
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-1", "table-1", "queue-1"})
  void onlyOperatorTakesBackup(String nodeId) {
    for (RpcMethod<?, ?> method :
        List.of(
            BackupMethods.OPEN_EXPORT,
            BackupMethods.POLL_EXPORT,
            BackupMethods.READ_CHUNK,
            BackupMethods.CLOSE_EXPORT,
            BackupMethods.PAUSE_APPENDS,
            BackupMethods.RESUME_APPENDS)) {
      assertOtherRolesDenied(
          Role.OPERATOR, nodeId, withEmptyRequest(method), Empty.getDefaultInstance());
    }
  }

  @Test
  void onlyOperatorTrustsDisk() {
    assertOtherRolesDenied(
        Role.OPERATOR, "table-1", RaftMethods.TRUST_DISK, TrustDiskRequest.getDefaultInstance());
  }

  @Test
  void refusesRequestsForSessionOfAnotherMember() throws IOException {
    String sessionText =
        await()
            .atMost(TestCluster.TIMEOUT)
            .until(
                () ->
                    cluster.runCommand("members --json").parseJson().findPath("sessionId").asText(),
                text -> !text.isEmpty());
    long sessionId = Long.parseUnsignedLong(sessionText, 16);

    assertSecretRequired(
        SessionMethods.DEREGISTER, DeregisterRequest.newBuilder().setSessionId(sessionId).build());
    assertSecretRequired(
        SessionMethods.HEARTBEAT,
        Heartbeat.newBuilder().setSessionId(sessionId).setSessionSecret(sessionId).build());
    assertSecretRequired(
        SessionMethods.REGISTER,
        RegisterRequest.newBuilder()
            .setKind(MemberKind.APPLICATION)
            .setIdentity(
                MemberIdentity.newBuilder()
                    .setSessionId(sessionId)
                    .setService("web")
                    .setHost("127.0.0.1")
                    .setProbePort(FreePorts.allocatePort()))
            .build());
    assertThat(cluster.runSuccessfully("members --json")).contains(sessionText);
  }

  private static <Q extends MessageLite> void assertSecretRequired(
      RpcMethod<Q, ?> method, Q request) {
    assertThatThrownBy(() -> callNode(Role.APPLICATION, "coordinator-1", method, request))
        .hasMessageContainingAll("PERMISSION_DENIED", "sessionSecret");
  }

  private static long getFenceEpoch(String nodeId) {
    return callNode(
            Role.OPERATOR,
            nodeId,
            StoreMethods.COUNT_VERSIONS,
            CountVersionsRequest.getDefaultInstance())
        .getFenceEpoch();
  }

  private static <Q extends MessageLite> void assertOtherRolesDenied(
      Role permittedRole, String nodeId, RpcMethod<Q, ?> method, Q request) {
    for (Role role : EnumSet.complementOf(EnumSet.of(permittedRole))) {
      assertThatThrownBy(() -> callNode(role, nodeId, method, request), "role=%s", role)
          .hasMessageContainingAll("PERMISSION_DENIED", method.name());
    }
  }

  private static <Q extends MessageLite, R extends MessageLite> R callNode(
      Role role, String nodeId, RpcMethod<Q, R> method, Q request) {
    try (NettyTransport transport = NettyTransport.create(cluster.config, role, 1)) {
      return transport
          .openChannel(ClusterNode.getNode(cluster.config, nodeId).config().address())
          .call(method, request, TestCluster.TIMEOUT)
          .join();
    }
  }
}
