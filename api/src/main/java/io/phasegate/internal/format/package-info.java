/** What the client library needs from formats and mutations. */
@NullMarked
package io.phasegate.internal.format;

import org.jspecify.annotations.NullMarked;
