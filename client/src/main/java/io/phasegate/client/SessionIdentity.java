package io.phasegate.client;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.rpc.Transport;
import java.util.Optional;

/**
 * Binds a session to the cluster of the first state that it adopts. A state can come from an
 * external store, where no handshake has compared the layouts. Thread-safe.
 */
final class SessionIdentity {
  private final Transport transport;
  private ClusterIdentity identity;

  SessionIdentity(ClusterConfig cluster, Transport transport) {
    this.transport = transport;
    this.identity = ClusterIdentities.createIdentity(cluster, 0);
  }

  /** Returns the CLUSTER_MISMATCH refusal if the session must not use {@code state}. */
  synchronized Optional<Failure> bindCluster(FleetState state) {
    Optional<String> mismatch = ClusterIdentities.findMismatch(state.getCluster(), identity);
    if (mismatch.isEmpty() && identity.getId() == 0 && state.hasCluster()) {
      identity = state.getCluster();
      transport.setIdentity(new LocalIdentity(identity, true));
    }
    return mismatch.map(
        difference ->
            Failure.newBuilder()
                .setCode(ErrorCode.CLUSTER_MISMATCH)
                .setMessage("the session does not match the cluster: it has " + difference)
                .build());
  }
}
