package io.phasegate.client;

import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.client.backfill.BackfillWorker;
import io.phasegate.internal.client.backfill.RowJobSet;
import io.phasegate.internal.client.maintenance.StoreMaintenance;
import io.phasegate.internal.client.operation.ClientMetrics;
import io.phasegate.internal.client.operation.EpochTracker;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.queue.CoordinatorWaits;
import io.phasegate.internal.client.queue.MessageWaits;
import io.phasegate.internal.membership.ExternalLinks;
import io.phasegate.internal.membership.MemberSession;
import io.phasegate.internal.membership.WatchMethods;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The life cycle of an application's session, from admission to deregistration. Thread-safe. */
final class ClientSession {
  private static final Duration WAIT_RESPONSE_TIMEOUT = Duration.ofSeconds(1);

  /** Above the timeouts of a read, a commit and an invalidation together. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final MemberIdentity identity;
  private final ClusterConfig cluster;
  private final ClientResources resources;
  private final Environment environment;
  private final MemberSession member;
  private final CompletableFuture<Void> admission = new CompletableFuture<>();
  private final CompletableFuture<Void> closing = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  final EpochTracker epochs;
  final OperationRunner runner;

  ClientSession(
      ClusterConfig cluster,
      ClientResources resources,
      RegisterRequest registration,
      MeterRegistry meterRegistry,
      Consumer<FleetState> stateListener) {
    this.cluster = cluster;
    this.resources = resources;
    environment = resources.environment;
    identity = registration.getIdentity();
    epochs = new EpochTracker(identity.getSessionId(), identity.getService());
    resources.stores.getAll().values().forEach(store -> store.adoptState(epochs.getState()));
    ClientMetrics metrics = new ClientMetrics(environment, meterRegistry);
    member =
        new MemberSession(
            environment,
            resources.transport,
            cluster.coordinator(),
            registration,
            resources
                .transport
                .getPeerChecker()
                .withLinks(ExternalLinks.getShared(cluster, resources.stores)),
            new ApplicationMember(
                new SessionIdentity(cluster, resources.transport),
                epochs,
                resources.stores,
                resources.transport.getPlacement(),
                metrics,
                stateListener,
                admission));
    runner = new OperationRunner(environment, epochs, member::handleFence, metrics);
    StoreConfig cache = cluster.stores().get(StoreKind.CACHE);
    if (cache != null && !cache.type().equals(StoreConfig.BUILT_IN)) {
      // A server that `cluster reconfigure` has removed keeps running, and gets no further fence.
      runner.setCachePrecondition(member::awaitResumption);
    }
    if (registration.getCacheBindingsCount() > 0) {
      admission.thenRun(
          () ->
              addCloseListener(
                  StoreMaintenance.startInvalidationReplay(
                          runner,
                          resources.stores,
                          member::isCoordinatorUnavailable,
                          member::getMemberCount)
                      ::close));
    }
  }

  /** Completes when the session is admitted. If the future fails, the session closes itself. */
  CompletableFuture<Void> requestAdmission(Duration timeout) {
    String timeoutMessage =
        "neither the coordinator nor a shard admitted the process within connectTimeout=" + timeout;
    Cancellable timer =
        environment.schedule(
            timeout,
            () ->
                admission.completeExceptionally(
                    new PhasegateException(ErrorCode.UNAVAILABLE, timeoutMessage)));
    new ShardAdmission(environment, member, resources.stores, admission).scheduleAttempt();
    member.start();
    return admission.whenComplete(
        (unused, error) -> {
          timer.cancel();
          if (error != null) {
            closeAsync();
          }
        });
  }

  MessageWaits createMessageWaits() {
    MessageWaits store = request -> resources.stores.getQueue().awaitMessages(request);
    if (!(resources.stores.getAll().get(StoreKind.QUEUE) instanceof QueueStore queue
        && queue.pollsForMessages())) {
      return store;
    }
    LeaderClient coordinator = createLeaderClient();
    return new CoordinatorWaits(
        request -> {
          Duration timeout = WAIT_RESPONSE_TIMEOUT.plusMillis(request.getTimeoutMillis());
          return coordinator.call(WatchMethods.AWAIT_MESSAGES, request, timeout, timeout);
        },
        store);
  }

  private LeaderClient createLeaderClient() {
    ChannelPool channels = resources.addOwnedResource(new ChannelPool(resources.transport));
    return new LeaderClient(environment, channels, cluster.coordinator().nodes());
  }

  /** Runs a backfill worker from the session's admission until it closes. */
  void addBackfillWorker(List<Format<?>> formats, RowJobSet jobs, int threadCount) {
    LeaderClient coordinator = createLeaderClient();
    admission.thenRun(
        () ->
            addCloseListener(
                BackfillWorker.start(
                        runner,
                        coordinator,
                        resources.stores.getAll(),
                        formats,
                        jobs,
                        identity,
                        threadCount)
                    ::close));
  }

  /** Runs {@code listener} when the session starts to close, before operations are refused. */
  void addCloseListener(Runnable listener) {
    closing.thenRun(listener);
  }

  CompletableFuture<Void> closeAsync() {
    if (closing.complete(null)) {
      admission.cancel(false);
      CompletableFuture<Void> drained = runner.closeAsync().copy();
      Cancellable timer = environment.schedule(DRAIN_TIMEOUT, () -> drained.complete(null));
      drained
          .thenRun(timer::cancel)
          .thenCompose(unused -> member.closeAsync())
          .thenRun(resources::close)
          .thenAccept(closed::complete);
    }
    return closed.copy();
  }
}
