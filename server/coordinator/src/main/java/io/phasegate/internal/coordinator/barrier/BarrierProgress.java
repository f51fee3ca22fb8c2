package io.phasegate.internal.coordinator.barrier;

import java.util.Optional;
import java.util.Set;

/**
 * What the current step waits for.
 *
 * @param missingShards a description of the shards that have not confirmed or stored the fence
 */
public record BarrierProgress(
    Set<Long> unconfirmedSessionIds,
    Set<Long> unadoptedSessionIds,
    Optional<String> missingShards) {}
