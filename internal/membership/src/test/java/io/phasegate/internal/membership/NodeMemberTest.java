package io.phasegate.internal.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.ConfirmRound;
import io.phasegate.internal.protocol.DelegatedProbe;
import io.phasegate.internal.protocol.DeregisterRequest;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.FleetStateDelta;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.ProbeReport;
import io.phasegate.internal.protocol.WatchList;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Transport;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs one node's session against a scripted coordinator. */
class NodeMemberTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Simulation simulation = new Simulation(1);
  private final List<NodeConfig> coordinators = createNodes("coordinator");
  private final List<NodeConfig> replicas = createNodes("cache");
  private final ClusterConfig cluster =
      new ClusterConfig(
          "test",
          Path.of("/data"),
          null,
          new CoordinatorConfig(coordinators, Duration.ofSeconds(10)),
          Map.of(
              StoreKind.CACHE,
              new StoreConfig(
                  StoreConfig.BUILT_IN, 1, 3, replicas, JsonNodeFactory.instance.objectNode())));
  private final Directive.Builder response =
      Directive.newBuilder().setHeartbeatIntervalMillis(1000).setFence(createState(4));
  private final List<MemberIdentity> registrations = new ArrayList<>();
  private final List<Heartbeat> heartbeats = new ArrayList<>();
  private final List<Heartbeat> reports = new ArrayList<>();
  private final List<ProbeReport> probeReports = new ArrayList<>();
  private final List<DeregisterRequest> deregistrations = new ArrayList<>();
  private final List<Long> fenceEpochs = new ArrayList<>();
  private String leaderId = "coordinator-3";
  private Peer memberConnection;
  private NodeMember member;
  private int pendingErrorCount;

  @BeforeEach
  void registerMember() {
    coordinators.forEach(this::startCoordinator);
    SimulatedProcess process = simulation.startProcess("cache-1");
    member =
        NodeMember.start(
            new NodeContext(
                cluster, replicas.get(0), injectErrors(process), process.createTransport()),
            start -> fenceEpochs.add(start.fence().getEpoch()));
    simulation.runUntil(() -> !fenceEpochs.isEmpty(), TIMEOUT);
  }

  @Test
  void sendsHeartbeatsAfterAnError() {
    pendingErrorCount = 1;
    simulation.runUntil(() -> pendingErrorCount == 0, TIMEOUT);
    heartbeats.clear();

    simulation.runFor(TIMEOUT);

    assertThat(heartbeats).hasSizeGreaterThan(2);
  }

  /** The session draws a random number when it schedules the next heartbeat. */
  private Environment injectErrors(Environment environment) {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) -> {
              if (pendingErrorCount > 0 && method.getName().equals("nextRandomLong")) {
                pendingErrorCount--;
                throw new OutOfMemoryError("injected");
              }
              return method.invoke(environment, arguments);
            });
  }

  @Test
  void confirmsRoundWithThePeersThatDoNotAnswer() {
    RpcHandlers handlers = new RpcHandlers();
    handlers.registerOneWay(SessionMethods.CHECK_PEER, (peer, request) -> {});
    simulation
        .startProcess("cache-2")
        .createTransport()
        .listen(replicas.get(1).address(), handlers);

    pushDirective(
        Directive.newBuilder()
            .setCommittedState(createState(4))
            .setCommittedDigest(44)
            .setRound(ConfirmRound.newBuilder().setId(9).setProposedDelta(createDelta(44, 5)))
            .setLinkCheck(
                LinkCheck.newBuilder().setId(7).setTimeoutMillis(5).setMaxAgeMillis(900)));

    assertThat(reports).extracting(Heartbeat::getConfirmedRound).containsExactly(9L);
    assertThat(reports.get(0).getLinkEvidence().getLaggingLinksMap()).containsOnlyKeys("cache-3");
  }

  @Test
  void requestsWholeStateAtOnceAfterDeltaWithUnknownBase() {
    pushDirective(Directive.newBuilder().setCommittedState(createState(4)).setCommittedDigest(44));
    pushDirective(
        Directive.newBuilder().setCommittedDelta(createDelta(44, 5)).setCommittedDigest(55));
    assertThat(heartbeats).isEmpty();

    pushDirective(
        Directive.newBuilder()
            .setCommittedDelta(createDelta(66, 7))
            .setCommittedDigest(77)
            .setRound(ConfirmRound.newBuilder().setId(9).setProposedDelta(createDelta(77, 8))));

    assertThat(heartbeats)
        .singleElement()
        .extracting(
            Heartbeat::getStateDigest, Heartbeat::getAdoptedEpoch, Heartbeat::getConfirmedRound)
        .containsExactly(55L, 5L, 0L);
  }

  @Test
  void ignoresReorderedDirectiveAndRepeatsProgressToNewLeader() {
    pushDirective(
        Directive.newBuilder().setCommittedState(createState(6)).setFence(createState(6)));
    pushDirective(
        Directive.newBuilder().setCommittedState(createState(5)).setFence(createState(5)));
    leaderId = "coordinator-2";

    simulation.runUntil(() -> !heartbeats.isEmpty(), TIMEOUT);

    assertThat(fenceEpochs).containsExactly(4L, 6L);
    assertThat(reports).extracting(Heartbeat::getAdoptedEpoch).containsExactly(6L);
    assertThat(heartbeats.get(0).getAdoptedEpoch()).isEqualTo(6);
    assertThat(registrations).hasSize(1);
  }

  @Test
  void registersAgainWithTheSameIdentityAfterEviction() {
    MemberIdentity identity = registrations.remove(0);

    simulation.runFor(TIMEOUT);

    assertThat(registrations).containsExactly(identity);
  }

  @Test
  void reportsWatchedSessionsAndBoundedStaleWritersOnce() {
    response.setWatchList(WatchList.newBuilder().setId(1).addSessionIds(11).addSessionIds(500));
    simulation.runFor(TIMEOUT);

    for (long sessionId = 1; sessionId <= 100; sessionId++) {
      member.getSessionActivity().recordRequest(sessionId);
      member
          .getSessionActivity()
          .recordStaleWrite(RequestHeader.newBuilder().setSessionId(sessionId).build());
    }
    simulation.runFor(TIMEOUT);

    assertThat(heartbeats).flatExtracting(Heartbeat::getHeardSessionIdsList).containsExactly(11L);
    assertThat(heartbeats).flatExtracting(Heartbeat::getStaleWritersList).hasSize(64);
  }

  @Test
  void runsDelegatedProbesOnlyOnItsOwnHost() {
    DelegatedProbe.Builder probe =
        DelegatedProbe.newBuilder()
            .setTimeoutMillis(100)
            .setPort(registrations.get(0).getProbePort());
    memberConnection.send(SessionMethods.PROBE, probe.setHost("cache-2").build());
    memberConnection.send(SessionMethods.PROBE, probe.setHost("cache-1").build());
    memberConnection.send(SessionMethods.PROBE, probe.setPort(1).build());

    simulation.runFor(TIMEOUT);

    assertThat(probeReports)
        .extracting(ProbeReport::getOutcome)
        .containsExactly(ProbeReport.Outcome.ANSWERED, ProbeReport.Outcome.REFUSED);
    assertThat(probeReports.get(0).getAnsweredSessionId())
        .isEqualTo(registrations.get(0).getSessionId());
  }

  @Test
  void deregistersAndClosesProbePort() {
    MemberIdentity identity = registrations.get(0);

    simulation.awaitResult(member.closeAsync());
    simulation.runFor(TIMEOUT);

    assertThat(deregistrations)
        .extracting(DeregisterRequest::getSessionId)
        .containsExactly(identity.getSessionId());
    assertThat(heartbeats).isEmpty();
    Transport transport = simulation.startProcess("cache-1").createTransport();
    assertThat(
            simulation.awaitResult(
                transport.probe(new Address("cache-1", identity.getProbePort()), TIMEOUT)))
        .isInstanceOf(ProbeResult.Refused.class);
  }

  private void pushDirective(Directive.Builder directive) {
    memberConnection.send(SessionMethods.DIRECT, directive.build());
    simulation.runFor(Duration.ofMillis(10));
  }

  private void startCoordinator(NodeConfig node) {
    RpcHandlers handlers = new RpcHandlers();
    handlers.register(
        SessionMethods.REGISTER,
        (peer, request) -> {
          checkLeader(node);
          memberConnection = peer;
          registrations.add(request.getIdentity());
          return CompletableFuture.completedFuture(response.build());
        });
    handlers.register(
        SessionMethods.HEARTBEAT,
        (peer, heartbeat) -> {
          checkLeader(node);
          if (registrations.isEmpty()) {
            throw new PhasegateException(ErrorCode.UNKNOWN_SESSION, "evicted");
          }
          heartbeats.add(heartbeat);
          return CompletableFuture.completedFuture(response.build());
        });
    handlers.registerOneWay(SessionMethods.REPORT, (peer, report) -> reports.add(report));
    handlers.registerOneWay(
        SessionMethods.REPORT_PROBE, (peer, report) -> probeReports.add(report));
    handlers.registerOneWay(
        SessionMethods.DEREGISTER, (peer, request) -> deregistrations.add(request));
    simulation.startProcess(node.id()).createTransport().listen(node.address(), handlers);
  }

  private void checkLeader(NodeConfig node) {
    if (!node.id().equals(leaderId)) {
      throw new PhasegateException(
          Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setLeaderNodeId(leaderId).build());
    }
  }

  private static FleetStateDelta.Builder createDelta(long baseDigest, long epoch) {
    return FleetStateDelta.newBuilder().setBaseDigest(baseDigest).setEpoch(epoch);
  }

  private static FleetState createState(long epoch) {
    return FleetState.newBuilder().setEpoch(epoch).build();
  }

  private static List<NodeConfig> createNodes(String idPrefix) {
    return Stream.of("-1", "-2", "-3")
        .map(idPrefix::concat)
        .map(id -> new NodeConfig(id, new Address(id, 7000), 0))
        .toList();
  }
}
