/** The coordinator's messages, and the size limits of all messages. */
@NullMarked
package io.phasegate.internal.protocol;

import org.jspecify.annotations.NullMarked;
