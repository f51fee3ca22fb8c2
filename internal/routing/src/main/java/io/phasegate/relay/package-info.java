/** Routes an application's requests through relays. */
@NullMarked
package io.phasegate.relay;

import org.jspecify.annotations.NullMarked;
