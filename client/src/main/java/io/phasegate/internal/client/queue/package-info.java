/** Typed queues, consumers and exactly-once message handlers. */
@NullMarked
package io.phasegate.internal.client.queue;

import org.jspecify.annotations.NullMarked;
