package io.phasegate.internal.redis;

import io.phasegate.protocol.FleetState;

/**
 * What the control hash of a server says about it.
 *
 * @param copying whether this incarnation still lacks cache-only entries of its peers
 * @param writeCount the number of cache-only writes that this incarnation has applied or copied
 */
record ReplicaState(
    FleetState fence, boolean copying, long incarnation, long startNumber, long writeCount) {}
