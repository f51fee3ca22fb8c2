/** The typed cache, and the quorum logic over its replicas. */
@NullMarked
package io.phasegate.client.cache;

import org.jspecify.annotations.NullMarked;
