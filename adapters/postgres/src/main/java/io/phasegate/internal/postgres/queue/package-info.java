/** The queue store: producers, partitions and deliveries. */
@NullMarked
package io.phasegate.internal.postgres.queue;

import org.jspecify.annotations.NullMarked;
