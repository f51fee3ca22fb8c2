package io.phasegate.internal.protocol;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ClusterVersionRange;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import java.util.Arrays;
import java.util.Optional;

/** Compares the range of a build with a cluster version. */
public final class ClusterVersions {
  /** States {@link #SUPPORTED} in text format, so that a command can read it from another jar. */
  public static final String RESOURCE_NAME = "META-INF/phasegate/cluster-versions.txtpb";

  private static final int FIRST_VERSION = 1;

  /** The range of this build. */
  public static final ClusterVersionRange SUPPORTED =
      createRange(
          FIRST_VERSION,
          Arrays.stream(ClusterVersion.values())
              .mapToInt(ClusterVersion::getNumber)
              .max()
              .orElseThrow());

  private ClusterVersions() {}

  public static ClusterVersionRange createRange(int minVersion, int maxVersion) {
    return ClusterVersionRange.newBuilder()
        .setMinVersion(minVersion)
        .setMaxVersion(maxVersion)
        .build();
  }

  public static int getMaxVersion(ClusterVersionRange range) {
    return Math.max(FIRST_VERSION, range.getMaxVersion());
  }

  /** Returns "1" or "1 to 2". */
  public static String formatRange(ClusterVersionRange range) {
    int minVersion = Math.max(FIRST_VERSION, range.getMinVersion());
    return minVersion == getMaxVersion(range)
        ? Integer.toString(minVersion)
        : minVersion + " to " + getMaxVersion(range);
  }

  /** Returns the NOT_ADMITTED refusal of a build with {@code range}, if {@code state} has one. */
  public static Optional<PhasegateException> findRefusal(
      FleetState state, ClusterVersionRange range) {
    int version = state.getClusterVersion();
    boolean isOutdated = version > getMaxVersion(range);
    if (!isOutdated && (version == 0 || version >= range.getMinVersion())) {
      return Optional.empty();
    }
    return Optional.of(
        new PhasegateException(
            Failure.newBuilder()
                .setCode(ErrorCode.NOT_ADMITTED)
                .setClusterVersion(version)
                .setMessage(
                    "the cluster has clusterVersion=%d, but this build of Phasegate supports only %s; %s"
                        .formatted(
                            version,
                            formatRange(range),
                            isOutdated
                                ? "the upgrade is finalized, so use the later release"
                                : "upgrade to an earlier release first, and run `phasegate upgrade finalize`"))
                .build()));
  }

  /**
   * Throws NOT_ADMITTED unless this build supports the fence that it has read from an external
   * store. The refusal has that fence, from which a session learns that it is outdated.
   */
  public static void checkStoredFence(FleetState fence) {
    Optional<PhasegateException> refusal = findRefusal(fence, SUPPORTED);
    if (refusal.isPresent()) {
      throw new PhasegateException(refusal.get().getFailure().toBuilder().setFence(fence).build());
    }
  }

  /** Throws the result of {@link #findRefusal}. */
  public static void checkSupported(FleetState state, ClusterVersionRange range) {
    Optional<PhasegateException> refusal = findRefusal(state, range);
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }
}
