/** The typed cache, and the quorum logic over its replicas. */
@NullMarked
package io.phasegate.internal.client.cache;

import org.jspecify.annotations.NullMarked;
