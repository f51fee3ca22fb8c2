package io.phasegate.internal.rpc;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.RestoreIdentity;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The identity that a transport presents in each handshake, and expects of its peers.
 *
 * @param confirmed whether the coordinator's leader has reported the same identity
 * @param waitReason why a restored node serves nothing yet
 */
public record LocalIdentity(
    ClusterIdentity cluster, boolean confirmed, @Nullable String waitReason) {
  public static final LocalIdentity UNKNOWN =
      new LocalIdentity(ClusterIdentity.getDefaultInstance(), false);

  public LocalIdentity(ClusterIdentity cluster, boolean confirmed) {
    this(cluster, confirmed, /* waitReason= */ null);
  }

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
                        .build()))
        .or(() -> findRestoreRefusal(peerIdentity).map(PeerRefusals::createRestoreRefusal));
  }

  private Optional<String> findRestoreRefusal(ClusterIdentity peerIdentity) {
    RestoreIdentity peerRestore = peerIdentity.getRestore();
    if (peerRestore.getState() == RestoreIdentity.State.PENDING) {
      // Such a peer only asks for this node's identity.
      return Optional.empty();
    }
    if (cluster.hasRestore()
        && peerIdentity.hasRestore()
        && !RestoreIdentities.areCompatible(cluster.getRestore(), peerRestore)) {
      return Optional.of(
          "the called node has %s, but the caller has %s; %s"
              .formatted(
                  RestoreIdentities.describeData(cluster.getRestore()),
                  RestoreIdentities.describeData(peerRestore),
                  RestoreIdentities.MISMATCH_ADVICE));
    }
    return Optional.ofNullable(waitReason);
  }
}
