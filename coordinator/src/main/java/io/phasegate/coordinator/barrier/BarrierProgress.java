package io.phasegate.coordinator.barrier;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the current step waits for.
 *
 * @param failedLinks node ID to the members that could not reach it in the latest full round
 * @param missingShards a description of the shards that have not confirmed or stored the fence
 */
public record BarrierProgress(
    Set<Long> unconfirmedSessionIds,
    Set<Long> unadoptedSessionIds,
    Map<String, List<Long>> failedLinks,
    Optional<String> missingShards) {}
