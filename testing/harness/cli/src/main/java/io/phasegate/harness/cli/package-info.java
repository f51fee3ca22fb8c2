/** The subcommands {@code demo} and {@code scenario}. */
@NullMarked
package io.phasegate.harness.cli;

import org.jspecify.annotations.NullMarked;
