package io.phasegate.core.store;

import io.phasegate.protocol.FleetState;

/**
 * What a cache replica needs before it answers.
 *
 * @param fence at least as high as every fence raised before the replica's process started
 * @param startNumber above every start number issued in its group before that process started
 */
public record ReplicaStart(FleetState fence, long startNumber) {}
