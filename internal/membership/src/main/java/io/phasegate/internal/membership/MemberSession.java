package io.phasegate.internal.membership;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.protocol.DeregisterRequest;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.UnregisteredProcess;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The member side of {@code session.proto}. From {@link #start} until {@link #closeAsync} it keeps
 * the member registered, through leader changes, evictions and refusals. Thread-safe, and owns no
 * thread.
 */
public final class MemberSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberSession.class);

  /** How long operations that a fence refused wait for the coordinator's view of the session. */
  private static final Duration FENCE_VERIFICATION_TIMEOUT = Duration.ofMillis(500);

  private static final Duration FAILED_CALL_BACKOFF = Duration.ofMillis(500);
  private static final Duration DEREGISTRATION_TIMEOUT = Duration.ofSeconds(3);

  private final Executor executor = new SerialExecutor();
  private final Environment environment;
  private final Duration sessionTimeout;
  private final MemberListener listener;
  private final Listener probePort;
  private final @Nullable Listener verificationPort;
  private final RegisterRequest registration;
  private final CoordinatorLink link;
  private final BarrierParticipant barrier;
  private final Announcer announcer;
  private final PauseDetector pauses;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  private volatile boolean admittedByShard;
  private volatile boolean coordinatorUnavailable;
  private volatile int memberCount;
  private boolean registered;
  private boolean refused;

  /** The cluster of the first state that had one, or 0. Another's coordinator cannot refuse it. */
  private long clusterId;

  private boolean otherClusterReported;
  private boolean callInProgress;
  private boolean closing;

  /** Whether a delta without a base has arrived since the latest call began. */
  private boolean needsWholeState;

  private Cancellable nextCall = () -> {};
  private @Nullable PendingFence pendingFence;

  /**
   * Opens the probe port, which an I/O thread must not do.
   *
   * @param registration its identity has the probe port to bind, or 0 for any free port
   */
  public MemberSession(
      Environment environment,
      Transport transport,
      CoordinatorConfig coordinator,
      RegisterRequest registration,
      PeerChecker peerChecker,
      MemberListener listener) {
    MemberIdentity identity = registration.getIdentity();
    this.environment = environment;
    this.sessionTimeout = coordinator.sessionTimeout();
    this.listener = listener;
    this.probePort =
        transport.listenForProbes(
            new Address(identity.getHost(), identity.getProbePort()), identity.getSessionId());
    this.verificationPort =
        identity.getProbePort() == 0
            ? null
            : transport.listenForProbes(
                new Address(identity.getHost(), 0), identity.getSessionId());
    this.registration =
        registration.toBuilder()
            .setIdentity(
                identity.toBuilder()
                    .setProbePort(probePort.getAddress().port())
                    .setVerificationPort(
                        verificationPort == null ? 0 : verificationPort.getAddress().port())
                    .setClosedPort(probePort.getClosedPort())
                    .setNetworkId(probePort.getNetworkId()))
            .build();
    this.announcer =
        new Announcer(environment, peerChecker, this.registration.getIdentity(), sessionTimeout);
    this.pauses = new PauseDetector(environment, () -> executor.execute(this::callCoordinator));
    RpcHandlers pushHandlers = new RpcHandlers();
    this.link = new CoordinatorLink(environment, transport, coordinator, pushHandlers);
    this.barrier =
        new BarrierParticipant(
            environment, registration, peerChecker, listener, executor, this::sendReport);
    pushHandlers.registerOneWay(
        SessionMethods.DIRECT, (peer, directive) -> executor.execute(() -> applyPush(directive)));
    pushHandlers.registerOneWay(
        SessionMethods.PROBE, new ProbeDelegate(transport, identity.getHost())::runProbe);
    link.addDisconnectListener(() -> executor.execute(() -> scheduleCall(link.drawBackoff())));
  }

  /** Starts to register. The listener receives the result. */
  public void start() {
    executor.execute(this::callCoordinator);
    executor.execute(this::announceRepeatedly);
  }

  private void announceRepeatedly() {
    if (closing) {
      return;
    }
    scheduleTask(Announcer.INTERVAL, this::announceRepeatedly);
    pauses.recordTick();
    // An application that was never admitted cannot use the stores.
    if (registration.getKind() == MemberKind.NODE || barrier.getKnownEpoch() > 0) {
      announcer.announceIfDisconnected();
    }
  }

  /**
   * Returns a future that is incomplete after a pause of the process, until the listener has the
   * coordinator's answer to a later call, or that answer is overdue.
   */
  public CompletableFuture<Void> awaitResumption() {
    return pauses.getResumption();
  }

  public MemberIdentity getIdentity() {
    return registration.getIdentity();
  }

  /** Returns whether the latest attempts found no leader on any coordinator replica. */
  public boolean isCoordinatorUnavailable() {
    return coordinatorUnavailable;
  }

  /** Returns the number of members in the leader's latest response, or 0 before the first. */
  public int getMemberCount() {
    return memberCount;
  }

  /**
   * Has {@code shard} record this process as unregistered, and adopts the shard's fence.
   * Registration continues in the background.
   */
  public CompletableFuture<Void> requestShardAdmission(FencedStore store, int shard) {
    admittedByShard = true;
    return store
        .admitProcess(
            AdmitProcessRequest.newBuilder()
                .setShard(shard)
                .setProcess(
                    UnregisteredProcess.newBuilder()
                        .setIdentity(getIdentity())
                        .addAllCapabilities(registration.getCapabilitiesList()))
                .build())
        .thenAcceptAsync(this::receiveState, executor);
  }

  /**
   * Handles the fence of a store's refusal. The future completes when the listener has received a
   * refusal, or a state of at least that epoch.
   */
  public CompletableFuture<Void> handleFence(FleetState fence) {
    return CompletableFuture.completedFuture(fence).thenComposeAsync(this::verifyFence, executor);
  }

  /**
   * A fence above the known epoch suggests an eviction, and only registering again checks the
   * build's fingerprints against the versions added since. The coordinator is not on the data path,
   * however, so without its answer a capable member adopts the fence.
   */
  private CompletableFuture<Void> verifyFence(FleetState fence) {
    if (refused || fence.getEpoch() <= barrier.getKnownEpoch()) {
      return CompletableFuture.allOf();
    }
    if (coordinatorUnavailable || closing) {
      receiveState(fence);
      return CompletableFuture.allOf();
    }
    if (pendingFence != null) {
      return pendingFence.resolved().thenCompose(unused -> handleFence(fence));
    }
    CompletableFuture<Void> resolved = new CompletableFuture<>();
    pendingFence =
        new PendingFence(
            fence.getEpoch(),
            scheduleTask(FENCE_VERIFICATION_TIMEOUT, () -> receiveState(fence)),
            resolved);
    callCoordinator();
    return resolved;
  }

  private void resolvePendingFence() {
    PendingFence pending = pendingFence;
    if (pending != null && (refused || pending.epoch() <= barrier.getKnownEpoch())) {
      pendingFence = null;
      pending.timeout().cancel();
      executor.execute(() -> pending.resolved().complete(null));
    }
  }

  private void callCoordinator() {
    if (callInProgress || closing) {
      return;
    }
    runOrCallAgain(this::sendCall);
  }

  private void sendCall() {
    announcer.recordCallStart();
    needsWholeState = false;
    boolean registering = !registered;
    CompletableFuture<Void> resumption = pauses.getResumption();
    CompletableFuture<Directive> call = registering ? sendRegistration() : sendHeartbeat();
    callInProgress = true;
    call.whenComplete(
        (response, error) ->
            executor.execute(
                () -> runOrCallAgain(() -> finishCall(registering, resumption, response, error))));
  }

  private void finishCall(
      boolean registering,
      CompletableFuture<Void> resumption,
      Directive response,
      @Nullable Throwable error) {
    callInProgress = false;
    if (closing) {
      return;
    }
    if (error != null) {
      handleFailure(PhasegateException.from(error), registering);
    } else if (isFromOtherCluster(response)) {
      handleFailure(createOtherClusterFailure(response), registering);
    } else if (registering || registered) {
      handleResponse(response);
    } else {
      // The response to a heartbeat from before a refusal does not end it.
      callCoordinator();
    }
    continueResumption(resumption, error == null);
  }

  /** Each call schedules the next one, so an exception in {@code step} would end the heartbeats. */
  private void runOrCallAgain(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      scheduleCall(FAILED_CALL_BACKOFF);
      throw e;
    }
  }

  /** {@code resumption} was the current one at the start of the call that has just ended. */
  private void continueResumption(CompletableFuture<Void> resumption, boolean isAnswered) {
    if (refused || (isAnswered && registered)) {
      resumption.complete(null);
    }
    if (isAnswered && registered && !pauses.getResumption().isDone()) {
      callCoordinator();
    }
  }

  private CompletableFuture<Directive> sendRegistration() {
    return link.call(
        SessionMethods.REGISTER,
        registration.toBuilder()
            .setAdmittedByShard(admittedByShard)
            .setKnownEpoch(barrier.getReportedEpoch())
            .setClusterId(barrier.getClusterId())
            .setLineageId(barrier.getLineageId())
            .build());
  }

  private CompletableFuture<Directive> sendHeartbeat() {
    barrier.warmUpPeerCheck();
    Heartbeat.Builder heartbeat = barrier.createReport().toBuilder();
    listener.addHeardProcesses(heartbeat);
    listener.addTableUses(heartbeat);
    listener.addStatistics(heartbeat);
    return link.call(SessionMethods.HEARTBEAT, heartbeat.build());
  }

  private void sendReport() {
    Heartbeat.Builder report = barrier.createReport().toBuilder();
    listener.addHeardProcesses(report);
    listener.addTableUses(report);
    link.send(SessionMethods.REPORT, report.build());
  }

  private void handleResponse(Directive response) {
    recordLeaderAnswer();
    link.setMaxReconnectDelay(Duration.ofMillis(response.getMaxReconnectDelayMillis()));
    memberCount = response.getMemberCount();
    registered = true;
    refused = false;
    applyDirective(response);
    if (!refused) {
      scheduleCall(
          pendingFence != null || needsWholeState
              ? link.drawBackoff()
              : subtractJitter(Duration.ofMillis(response.getHeartbeatIntervalMillis())));
      listener.handleResponse(response);
    }
  }

  private void handleFailure(PhasegateException failure, boolean registering) {
    boolean isOtherCluster = failure.getFailure().getOtherCluster() && clusterId != 0;
    if (isOtherCluster && !otherClusterReported) {
      otherClusterReported = true;
      LOGGER.warn("treating the coordinator as unavailable: {}", failure.getMessage());
    }
    if (failure.isRetryable() || failure.getCode() == ErrorCode.INTERNAL || isOtherCluster) {
      link.recordFailure(failure);
      announcer.recordFailure();
      coordinatorUnavailable = link.isLeaderUnavailable();
      scheduleCall(link.drawReconnectDelay());
      return;
    }
    recordLeaderAnswer();
    if (registering) {
      refuseMember(failure);
    } else {
      registered = false;
      callCoordinator();
    }
  }

  private void recordLeaderAnswer() {
    link.recordLeaderAnswer();
    announcer.recordAnswer();
    coordinatorUnavailable = false;
  }

  /** A new coordinator accepts every handshake until it has learned its own cluster ID. */
  private boolean isFromOtherCluster(Directive directive) {
    return ClusterIdentities.areDifferent(
        clusterId, directive.getCommittedState().getCluster().getId());
  }

  private PhasegateException createOtherClusterFailure(Directive directive) {
    return new PhasegateException(
        Failure.newBuilder()
            .setCode(ErrorCode.CLUSTER_MISMATCH)
            .setOtherCluster(true)
            .setMessage(
                "it has clusterId=%s instead of %s"
                    .formatted(
                        ClusterIdentities.formatId(
                            directive.getCommittedState().getCluster().getId()),
                        ClusterIdentities.formatId(clusterId)))
            .build());
  }

  private void applyPush(Directive directive) {
    applyDirective(directive);
    if (registered && barrier.lacksBaseOf(directive)) {
      needsWholeState = true;
      callCoordinator();
    }
  }

  private void applyDirective(Directive directive) {
    if (isFromOtherCluster(directive)) {
      return;
    }
    FleetState committed = barrier.recordDirective(directive);
    if (directive.hasCommittedState() || directive.hasCommittedDelta()) {
      receiveState(committed);
    }
    barrier.confirmRound(directive.getRound(), directive.getLinkCheck());
    listener.handleDirective(directive);
  }

  private void receiveState(FleetState committed) {
    if (committed.getEpoch() <= barrier.getKnownEpoch()) {
      return;
    }
    Optional<PhasegateException> refusal = barrier.findRefusal(committed);
    if (refusal.isPresent()) {
      refuseMember(refusal.get());
    } else {
      if (clusterId == 0) {
        clusterId = committed.getCluster().getId();
      }
      barrier.adoptState(committed);
      resolvePendingFence();
    }
  }

  private void refuseMember(PhasegateException refusal) {
    if (!refused) {
      LOGGER.warn(
          "instance={} of service={} is not admitted: {}",
          getIdentity().getInstance(),
          getIdentity().getService(),
          refusal.getMessage());
    }
    refused = true;
    registered = false;
    // A rollback can make the build capable again.
    scheduleCall(subtractJitter(sessionTimeout.dividedBy(2)));
    listener.handleRefusal(refusal.getFailure());
    resolvePendingFence();
  }

  /** Subtracts up to a quarter, so that members that reconnected together drift apart. */
  private Duration subtractJitter(Duration delay) {
    return delay.minusNanos(Math.floorMod(environment.nextRandomLong(), delay.toNanos() / 4 + 1));
  }

  private void scheduleCall(Duration delay) {
    nextCall.cancel();
    nextCall = scheduleTask(delay, this::callCoordinator);
  }

  private Cancellable scheduleTask(Duration delay, Runnable task) {
    return environment.schedule(delay, () -> executor.execute(task));
  }

  /**
   * Deregisters, then closes the probe port and the connections. Idempotent. The future never
   * fails: if no leader answers in time, the coordinator later treats the member as crashed.
   */
  public CompletableFuture<Void> closeAsync() {
    executor.execute(
        () -> {
          if (!closing) {
            closing = true;
            nextCall.cancel();
            sendDeregistration(environment.getMonotonicNanos() + DEREGISTRATION_TIMEOUT.toNanos());
          }
        });
    return closed;
  }

  private void sendDeregistration(long deadlineNanos) {
    link.call(
            SessionMethods.DEREGISTER,
            DeregisterRequest.newBuilder()
                .setSessionId(getIdentity().getSessionId())
                .setSessionSecret(registration.getSessionSecret())
                .build())
        .whenCompleteAsync(
            (response, error) -> {
              if (error != null && environment.getMonotonicNanos() - deadlineNanos < 0) {
                link.recordFailure(PhasegateException.from(error));
                scheduleTask(link.drawBackoff(), () -> sendDeregistration(deadlineNanos));
              } else {
                probePort.close();
                if (verificationPort != null) {
                  verificationPort.close();
                }
                link.close();
                closed.complete(null);
              }
            },
            executor);
  }

  private record PendingFence(long epoch, Cancellable timeout, CompletableFuture<Void> resolved) {}
}
