package io.phasegate.internal.coordinator.liveness;

import io.phasegate.internal.rpc.ProbeResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about a member that is disconnected or silent.
 *
 * @param closedByMember whether the member's end closed the connection with a FIN; a firewall can
 *     send a reset
 * @param probe the leader's latest probe, or null before the first result
 * @param localProbe the accompanying probe from the member's own host, or null if there was none
 * @param heardByStore whether a store node has recently served the member
 * @param terminated whether the orchestrator hook has reported the member terminated, and the
 *     stores have been asked since
 */
record Evidence(
    long sessionId,
    Duration silence,
    boolean closedByMember,
    @Nullable ProbeResult probe,
    @Nullable ProbeResult localProbe,
    boolean heardByStore,
    boolean terminated) {}
