/** The coordinator node: its Raft group, its RPC endpoints and the services of its leader. */
@NullMarked
package io.phasegate.internal.coordinator;

import org.jspecify.annotations.NullMarked;
