package io.phasegate.simulator.cluster;

import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.ClusterVersionRange;

/** Two consecutive builds of Phasegate. Both run this code, and differ in what they support. */
public final class SimulatedBuilds {
  public static final ClusterVersionRange NEXT = ClusterVersions.SUPPORTED;

  public static final ClusterVersionRange PREVIOUS =
      ClusterVersions.createRange(1, NEXT.getMaxVersion() - 1);

  private SimulatedBuilds() {}
}
