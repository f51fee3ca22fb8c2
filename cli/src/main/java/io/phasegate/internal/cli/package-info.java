/** The extension point of the {@code phasegate} command. */
@NullMarked
package io.phasegate.internal.cli;

import org.jspecify.annotations.NullMarked;
