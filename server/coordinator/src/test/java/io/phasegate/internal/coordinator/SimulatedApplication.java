package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createRegisterRequest;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.membership.ExternalLinks;
import io.phasegate.internal.membership.MemberListener;
import io.phasegate.internal.membership.MemberSession;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An application process that runs the production member session, and no operations. */
final class SimulatedApplication implements MemberListener {
  final SimulatedProcess process;
  final TrackingTransport transport;
  final MemberSession session;

  /** This process's view of the external table, whose shards a test can cut off. */
  final ControlOnlyStore table = new ControlOnlyStore(4, 4);

  /** Delays each adoption while {@link #hasHungOperation} is set. */
  final CompletableFuture<Void> hungOperation = new CompletableFuture<>();

  FleetState state = FleetState.getDefaultInstance();
  boolean admitted;
  boolean hasHungOperation;
  int failureCountPerHeartbeat;
  @Nullable Failure refusal;

  SimulatedApplication(
      SimulatedProcess process, ClusterConfig cluster, ServiceBuild build, int probePort) {
    this.process = process;
    transport = new TrackingTransport(cluster, process.createTransport());
    RegisterRequest registration =
        createRegisterRequest(process, build, new Address(process.getHost(), probePort));
    session =
        new MemberSession(
            process,
            transport,
            cluster.coordinator(),
            registration,
            transport
                .getPeerChecker()
                .withLinks(
                    ExternalLinks.getShared(cluster, new Stores(Map.of(StoreKind.TABLE, table)))),
            this);
    session.start();
  }

  @Override
  public CompletableFuture<Void> adoptState(FleetState newState) {
    state = newState;
    return hasHungOperation ? hungOperation : CompletableFuture.allOf();
  }

  @Override
  public void handleResponse(Directive response) {
    admitted = true;
  }

  @Override
  public void handleRefusal(Failure failure) {
    admitted = false;
    refusal = failure;
  }

  @Override
  public void addStatistics(Heartbeat.Builder heartbeat) {
    heartbeat.putConversionFailureCounts(FleetFixture.FORMAT, failureCountPerHeartbeat);
  }

  /** Makes the link to the store node one that this process uses. */
  void connectToStore() {
    transport
        .openChannel(FleetFixture.STORE_NODE.address())
        .send(SessionMethods.CHECK_PEER, Empty.getDefaultInstance());
  }
}
