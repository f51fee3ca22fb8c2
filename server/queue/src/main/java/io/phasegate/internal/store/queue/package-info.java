/** The server side of the built-in queue. */
@NullMarked
package io.phasegate.internal.store.queue;

import org.jspecify.annotations.NullMarked;
