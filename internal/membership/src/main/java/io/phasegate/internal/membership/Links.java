package io.phasegate.internal.membership;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.MemberIdentity;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** Some links of a process to nodes or external servers. Thread-safe. */
@FunctionalInterface
public interface Links {
  /**
   * Starts {@code check}, and returns the IDs of the nodes that must pass it.
   *
   * @param passListener receives a node ID and the ID of a check that its link has passed
   */
  List<String> checkLinks(
      Environment environment,
      LinkCheck check,
      CacheReplicaMap replicaMap,
      ObjLongConsumer<String> passListener);

  /** Tells some of the other ends that {@code identity} runs but cannot reach the coordinator. */
  default void announceProcess(MemberIdentity identity) {}
}
