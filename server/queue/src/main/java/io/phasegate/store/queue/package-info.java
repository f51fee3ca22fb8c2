/** The server side of the built-in queue. */
@NullMarked
package io.phasegate.store.queue;

import org.jspecify.annotations.NullMarked;
