/** Typed queues, consumers and exactly-once message handlers. */
@NullMarked
package io.phasegate.client.queue;

import org.jspecify.annotations.NullMarked;
