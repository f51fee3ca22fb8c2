package io.phasegate.internal.config;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.util.HexFormat;
import java.util.Optional;

/** Compares cluster identities. An unknown ID or layout matches every other. */
public final class ClusterIdentities {
  private ClusterIdentities() {}

  public static ClusterIdentity createIdentity(ClusterConfig cluster, long clusterId) {
    return ClusterIdentity.newBuilder()
        .setId(clusterId)
        .putAllLayout(ClusterLayouts.describeLayout(cluster))
        .build();
  }

  /** Describes how {@code actual} differs from {@code expected}, if it does. */
  public static Optional<String> findMismatch(ClusterIdentity expected, ClusterIdentity actual) {
    if (areDifferent(expected.getId(), actual.getId())) {
      return Optional.of(
          "clusterId=%s instead of %s"
              .formatted(formatId(actual.getId()), formatId(expected.getId())));
    }
    return expected.getLayoutCount() == 0 || actual.getLayoutCount() == 0
        ? Optional.empty()
        : ClusterLayouts.findDifference(expected.getLayoutMap(), actual.getLayoutMap());
  }

  public static boolean areDifferent(long firstId, long secondId) {
    return firstId != secondId && firstId != 0 && secondId != 0;
  }

  /** Throws CLUSTER_MISMATCH if the store with {@code fence} belongs to another cluster. */
  public static void checkStore(FleetState fence, long clusterId) {
    if (areDifferent(fence.getCluster().getId(), clusterId)) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH,
          "the store belongs to clusterId=%s, but the caller to clusterId=%s"
              .formatted(formatId(fence.getCluster().getId()), formatId(clusterId)));
    }
  }

  public static String formatId(long clusterId) {
    return HexFormat.of().toHexDigits(clusterId);
  }
}
