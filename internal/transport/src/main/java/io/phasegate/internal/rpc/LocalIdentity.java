package io.phasegate.internal.rpc;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import java.util.Optional;

/**
 * The identity that a transport presents in each handshake, and expects of its peers.
 *
 * @param confirmed whether the coordinator's leader has reported the same identity
 */
public record LocalIdentity(ClusterIdentity cluster, boolean confirmed) {
  public static final LocalIdentity UNKNOWN =
      new LocalIdentity(ClusterIdentity.getDefaultInstance(), false);

  /** Returns the layout of {@code config}, unless that names only the coordinators. */
  public static LocalIdentity fromConfig(ClusterConfig config) {
    return config.stores().isEmpty()
        ? UNKNOWN
        : new LocalIdentity(ClusterIdentities.createIdentity(config, 0), false);
  }

  /**
   * Returns the failure for every request of a peer that presented {@code peerIdentity}, if any. An
   * unconfirmed node may itself be the misconfigured one, so its peers should try another replica.
   */
  public Optional<PhasegateException> findRefusal(ClusterIdentity peerIdentity) {
    return ClusterIdentities.findMismatch(cluster, peerIdentity)
        .map(
            mismatch ->
                new PhasegateException(
                    Failure.newBuilder()
                        .setCode(confirmed ? ErrorCode.CLUSTER_MISMATCH : ErrorCode.UNAVAILABLE)
                        .setOtherCluster(
                            ClusterIdentities.areDifferent(cluster.getId(), peerIdentity.getId()))
                        .setMessage(
                            "the caller does not match the called node's cluster: it has "
                                + mismatch)
                        .build()));
  }
}
